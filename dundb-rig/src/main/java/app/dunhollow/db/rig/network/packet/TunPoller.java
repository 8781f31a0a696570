package app.dunhollow.db.rig.network.packet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.rig.network.EmulatedMachine;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/**
 * The thread that reads packets from TUN interfaces and runs a {@link PacketRouter} in real time.
 */
final class TunPoller implements AutoCloseable {
  static final String INTERFACE_NAME = "uplink";
  static final int MTU = 1_500;

  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final short POLLIN = 1;
  private static final int EPOLL_CTL_ADD = 1;

  /** The length of {@code struct epoll_event}, which is packed only on x86-64. */
  private static final int EVENT_INT_COUNT = Platform.isIntel() ? 3 : 4;

  private static final int EVENT_DATA_INDEX = EVENT_INT_COUNT - 2;
  private static final int MAX_EVENT_COUNT = 16;
  private static final int MAX_READS_PER_EVENT = 16;
  private static final int NICE_VALUE = -19;
  private static final long MAX_WAIT_NANOS = 100_000_000;
  private static final long LATE_NANOS = 2_000_000;

  private final PacketRouter router;
  private final long originNanos = System.nanoTime();
  private final int epollDescriptor =
      Libc.checkResult("epoll_create1", Libc.epollCreate1(Libc.O_CLOEXEC));
  private final Map<Integer, EmulatedMachine> machinesByDescriptor = new ConcurrentHashMap<>();
  private final byte[] readBuffer = new byte[MTU];
  private final AtomicLong lateNanos = new AtomicLong();
  private final CompletableFuture<Void> termination;
  private volatile boolean closed;

  TunPoller(PacketRouter router) {
    this.router = router;
    termination =
        CompletableFuture.runAsync(
            this::pollUntilClosed, task -> DaemonThreads.startThread("packet-emulator", task));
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
        router.addMachine(
            machine, packet -> Libc.write(descriptor, packet.getBytes(), packet.getLength()));
    machinesByDescriptor.put(descriptor, machine);
    int[] event = new int[EVENT_INT_COUNT];
    event[0] = POLLIN;
    event[EVENT_DATA_INDEX] = descriptor;
    Libc.checkResult("epoll_ctl", Libc.epollCtl(epollDescriptor, EPOLL_CTL_ADD, descriptor, event));
    return address;
  }

  /** Returns the total time for which an event or a read was more than 2 ms overdue. */
  long getLateNanos() {
    return lateNanos.get();
  }

  @Override
  public void close() {
    closed = true;
    Futures.awaitResult(termination);
    machinesByDescriptor.keySet().parallelStream().forEach(Libc::close);
    Libc.close(epollDescriptor);
  }

  private void pollUntilClosed() {
    // On Linux, process 0 is the calling thread.
    if (Libc.setpriority(0, 0, NICE_VALUE) < 0) {
      LoggerFactory.getLogger(TunPoller.class).warn("Cannot set the nice value {}", NICE_VALUE);
    }
    ByteBuffer pollEntry = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    pollEntry.putInt(epollDescriptor).putShort(POLLIN);
    int[] events = new int[MAX_EVENT_COUNT * EVENT_INT_COUNT];
    long backlogStartNanos = Long.MAX_VALUE;
    long previousNanos = 0;
    while (!closed) {
      long dueNanos = router.getNextEventNanos();
      long waitNanos = Math.min(MAX_WAIT_NANOS, dueNanos - getNowNanos());
      if (waitNanos > 0) {
        // The timeout of epoll_wait is in whole milliseconds.
        Libc.ppoll(pollEntry.array(), 1, new long[] {0, waitNanos}, null);
      }
      int eventCount = Libc.epollWait(epollDescriptor, events, MAX_EVENT_COUNT, 0);
      boolean drained = eventCount < MAX_EVENT_COUNT;
      for (int index = 0; index < eventCount; index++) {
        drained &= readPackets(events[index * EVENT_INT_COUNT + EVENT_DATA_INDEX]);
      }
      long nowNanos = getNowNanos();
      if (nowNanos - dueNanos > LATE_NANOS) {
        lateNanos.addAndGet(nowNanos - dueNanos);
      } else if (nowNanos - LATE_NANOS > backlogStartNanos) {
        lateNanos.addAndGet(nowNanos - previousNanos);
      }
      backlogStartNanos = drained ? Long.MAX_VALUE : Math.min(backlogStartNanos, nowNanos);
      previousNanos = nowNanos;
      router.advanceTime(nowNanos);
    }
  }

  /** Returns whether the interface has no further packet. */
  private boolean readPackets(int descriptor) {
    EmulatedMachine machine = requireNonNull(machinesByDescriptor.get(descriptor));
    for (int index = 0; index < MAX_READS_PER_EVENT; index++) {
      int length = (int) Libc.read(descriptor, readBuffer, readBuffer.length);
      if (length <= 0) {
        return true;
      }
      IpPacket packet = new IpPacket(Arrays.copyOf(readBuffer, length));
      if (packet.isVersion4()) {
        router.routePacket(machine, packet, getNowNanos());
      }
    }
    return false;
  }

  private long getNowNanos() {
    return System.nanoTime() - originNanos;
  }
}
