package app.dunhollow.db.rig.network.packet;

import static java.util.Objects.requireNonNull;

import com.sun.jna.Platform;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the packets of some TUN interfaces. */
final class TunReader extends EmulatorThread {
  private static final int EPOLLIN = 1;
  private static final int EPOLL_CTL_ADD = 1;

  /** The length of {@code struct epoll_event}, which is packed only on x86-64. */
  private static final int EVENT_INT_COUNT = Platform.isIntel() ? 3 : 4;

  private static final int EVENT_DATA_INDEX = EVENT_INT_COUNT - 2;
  private static final int MAX_EVENT_COUNT = 64;
  private static final int MAX_READS_PER_EVENT = 64;

  private final int epollDescriptor =
      Libc.checkResult("epoll_create1", Libc.epollCreate1(Libc.O_CLOEXEC));
  private final Map<Integer, Consumer<IpPacket>> sinksByDescriptor = new ConcurrentHashMap<>();
  private final int[] events = new int[MAX_EVENT_COUNT * EVENT_INT_COUNT];
  private final byte[] buffer = new byte[TunPoller.MTU];
  private final Runnable onBatch;
  private boolean drained = true;
  private long backlogStartNanos;

  /** {@code onBatch} runs after the packets of one interface have been passed to its sink. */
  TunReader(Runnable onBatch) {
    this.onBatch = onBatch;
  }

  /** Takes ownership of the interface {@code descriptor}. */
  void addInterface(int descriptor, Consumer<IpPacket> sink) {
    sinksByDescriptor.put(descriptor, sink);
    int[] event = new int[EVENT_INT_COUNT];
    event[0] = EPOLLIN;
    event[EVENT_DATA_INDEX] = descriptor;
    Libc.checkResult("epoll_ctl", Libc.epollCtl(epollDescriptor, EPOLL_CTL_ADD, descriptor, event));
  }

  /** Call it after all threads that use the interfaces have stopped. */
  void closeInterfaces() {
    sinksByDescriptor.keySet().parallelStream().forEach(Libc::close);
    Libc.close(epollDescriptor);
  }

  @Override
  void runStep() {
    int timeoutMillis = (int) TimeUnit.NANOSECONDS.toMillis(MAX_WAIT_NANOS);
    int eventCount = Libc.epollWait(epollDescriptor, events, MAX_EVENT_COUNT, timeoutMillis);
    backlogStartNanos = drained ? System.nanoTime() : backlogStartNanos;
    drained = eventCount < MAX_EVENT_COUNT;
    for (int index = 0; index < eventCount; index++) {
      drained &= readPackets(events[index * EVENT_INT_COUNT + EVENT_DATA_INDEX]);
      onBatch.run();
    }
    recordWait(backlogStartNanos);
  }

  /** Returns whether the interface has no further packet. */
  private boolean readPackets(int descriptor) {
    Consumer<IpPacket> sink = requireNonNull(sinksByDescriptor.get(descriptor));
    for (int index = 0; index < MAX_READS_PER_EVENT; index++) {
      int length = (int) Libc.read(descriptor, buffer, buffer.length);
      if (length <= 0) {
        return true;
      }
      IpPacket packet = new IpPacket(Arrays.copyOf(buffer, length));
      if (packet.isVersion4()) {
        sink.accept(packet);
      }
    }
    return false;
  }
}
