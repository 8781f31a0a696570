package app.dunhollow.db.rig.network.packet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import app.dunhollow.db.rig.network.EmulatedMachine;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a {@link PacketRouter} in real time between TUN interfaces. The router has one thread, and
 * the system calls, which cost most, are spread over further ones. See journal/packet-links.md.
 */
final class TunPoller extends EmulatorThread implements AutoCloseable {
  static final String INTERFACE_NAME = "uplink";
  static final int MTU = 1_500;

  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int CORES_PER_READER = 4;
  private static final int MAX_READER_COUNT = 4;
  private static final int MAX_PACKETS_PER_STEP = 256;

  /** Lets work accumulate under load, where each wake-up would cost as much as several packets. */
  private static final long MIN_WAIT_NANOS = 50_000;

  /** A packet that {@code sender} has sent at {@code nanos} of {@link System#nanoTime}. */
  private record Departure(EmulatedMachine sender, IpPacket packet, long nanos) {}

  private final PacketRouter router;
  private final long originNanos = System.nanoTime();
  private final Queue<Departure> departures = new ConcurrentLinkedQueue<>();
  private final List<TunReader> readers = new ArrayList<>();
  private final List<TunWriter> writers = new ArrayList<>();
  private final List<EmulatorThread> threads = new ArrayList<>();
  private volatile boolean idle;

  /** The router's time, which must not go backward. */
  private long routerNanos;

  TunPoller(PacketRouter router) {
    this.router = router;
    int coreCount = Runtime.getRuntime().availableProcessors();
    for (int index = 0;
        index < Math.max(1, Math.min(MAX_READER_COUNT, coreCount / CORES_PER_READER));
        index++) {
      readers.add(new TunReader(this::wakeUpIfIdle));
      writers.add(new TunWriter());
    }
    threads.addAll(readers);
    threads.add(this);
    threads.addAll(writers);
    threads.forEach(thread -> thread.start("packet-emulator"));
  }

  /** Creates the interface in the calling thread's namespace, and returns its descriptor. */
  static int openInterface() {
    int descriptor = Libc.openFile("/dev/net/tun", Libc.O_RDWR | Libc.O_NONBLOCK);
    ByteBuffer request = ByteBuffer.allocate(IFREQ_BYTES).order(ByteOrder.nativeOrder());
    request.put(INTERFACE_NAME.getBytes(US_ASCII)).putShort(IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    Libc.checkResult("ioctl TUNSETIFF", Libc.ioctl(descriptor, TUNSETIFF, request.array()));
    return descriptor;
  }

  /** Takes ownership of the interface {@code descriptor}, and returns its IP address. */
  int addInterface(EmulatedMachine machine, int descriptor) {
    int address =
        router.addMachine(machine, packet -> selectWriter(packet).addPacket(descriptor, packet));
    readers
        .get(address % readers.size())
        .addInterface(
            descriptor,
            packet -> departures.add(new Departure(machine, packet, System.nanoTime())));
    return address;
  }

  /** Returns the greatest {@link #getLateNanos} of the emulator's threads. */
  long getMaxLateNanos() {
    return threads.stream().mapToLong(EmulatorThread::getLateNanos).max().orElse(0);
  }

  @Override
  public void close() {
    threads.parallelStream().forEach(EmulatorThread::stop);
    readers.forEach(TunReader::closeInterfaces);
  }

  @Override
  void runStep() {
    long horizonNanos = System.nanoTime() - originNanos;
    for (int index = 0; index < MAX_PACKETS_PER_STEP && !departures.isEmpty(); index++) {
      Departure departure = departures.remove();
      routerNanos = Math.max(routerNanos, departure.nanos() - originNanos);
      router.routePacket(departure.sender(), departure.packet(), routerNanos);
    }
    // While packets wait here, the router stays at their time, so its queues behave as if none did.
    routerNanos = departures.isEmpty() ? Math.max(routerNanos, horizonNanos) : routerNanos;
    recordWait(originNanos + Math.min(routerNanos, router.getNextEventNanos()));
    router.advanceTime(routerNanos);
    writers.forEach(TunWriter::flush);
    long waitNanos =
        Math.min(MAX_WAIT_NANOS, router.getNextEventNanos() - (System.nanoTime() - originNanos));
    idle = waitNanos > MIN_WAIT_NANOS;
    if (departures.isEmpty()) {
      LockSupport.parkNanos(Math.max(MIN_WAIT_NANOS, waitNanos));
    }
    idle = false;
  }

  private void wakeUpIfIdle() {
    if (idle) {
      wakeUp();
    }
  }

  /** The packets from one address to another keep their order. */
  private TunWriter selectWriter(IpPacket packet) {
    return writers.get(Math.floorMod(packet.getSource() + packet.getDestination(), writers.size()));
  }
}
