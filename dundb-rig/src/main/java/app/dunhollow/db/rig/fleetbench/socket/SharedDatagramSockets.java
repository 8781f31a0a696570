package app.dunhollow.db.rig.fleetbench.socket;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The UDP flows of one loop, on few sockets. A host's packets name no session, so the socket, the
 * source address and the host must identify a flow. On the loopback interface each device has its
 * own address, and a few sockets serve all. Elsewhere a socket has one flow to each host.
 */
final class SharedDatagramSockets {
  /** Their receive buffers hold the packets of a pause of the garbage collector. */
  private static final int INITIAL_SOCKET_COUNT = 4;

  private static final int BUFFER_BYTES = 4 * 1024 * 1024;

  /** A new socket opens when this many in a row already have the flow. */
  private static final int MAX_PROBE_COUNT = 32;

  /** The late packets of a closed flow must not reach its successor. */
  static final long REUSE_DELAY_MILLIS = 2_000;

  private static final int MAX_BATCHES_PER_TURN = 64;

  private record FlowKey(int descriptor, int localAddress, int remoteAddress, int remotePort) {}

  private final ShardLoop loop;
  private final List<Integer> descriptors = new ArrayList<>();
  private final Map<FlowKey, Consumer<byte[]>> receivers = new HashMap<>();
  private final Map<Integer, Integer> flowCounts = new HashMap<>();
  private final Map<Server, Integer> nextSocketIndexes = new HashMap<>();
  private final DatagramBatch received = new DatagramBatch();
  private final DatagramBatch unsent = new DatagramBatch();
  private int unsentDescriptor;
  private int unsentCount;
  private boolean hasSourceAddresses;

  SharedDatagramSockets(ShardLoop loop) {
    this.loop = loop;
  }

  /**
   * {@code sourceAddress} is 0 for all flows, or for none. Returns null if no descriptor is left.
   */
  @Nullable Flow openFlow(int sourceAddress, Server server, Consumer<byte[]> receiver) {
    hasSourceAddresses = sourceAddress != 0;
    FlowKey key = allocateKey(sourceAddress, server);
    if (key == null) {
      return null;
    }
    receivers.put(key, receiver);
    flowCounts.merge(key.descriptor(), 1, Integer::sum);
    return new Flow() {
      private boolean closed;

      @Override
      public void sendPacket(byte[] packet) {
        if (!closed) {
          queueDatagram(key, server, packet);
        }
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          receivers.put(key, packet -> {});
          loop.schedule(REUSE_DELAY_MILLIS, () -> releaseKey(key));
        }
      }
    };
  }

  int countSockets() {
    return descriptors.size();
  }

  private @Nullable FlowKey allocateKey(int sourceAddress, Server server) {
    for (int probeCount = 0; ; probeCount++) {
      boolean exhausted =
          descriptors.size() < INITIAL_SOCKET_COUNT
              || probeCount == Math.min(MAX_PROBE_COUNT, descriptors.size());
      if (exhausted && !ShardLoop.canOpenSocket()) {
        return null;
      }
      int descriptor =
          exhausted
              ? openSocket()
              : descriptors.get(
                  nextSocketIndexes.merge(
                      server, 0, (index, unused) -> (index + 1) % descriptors.size()));
      FlowKey key = new FlowKey(descriptor, sourceAddress, server.ipAddress(), server.port());
      if (!receivers.containsKey(key)) {
        return key;
      }
    }
  }

  /** Closes a socket that has no flow left, because TCP connections need its descriptor. */
  private void releaseKey(FlowKey key) {
    receivers.remove(key);
    Integer descriptor = key.descriptor();
    if (flowCounts.merge(descriptor, -1, Integer::sum) == 0
        && descriptors.size() > INITIAL_SOCKET_COUNT) {
      flowCounts.remove(descriptor);
      descriptors.remove(descriptor);
      loop.closeSocket(descriptor);
    }
  }

  private int openSocket() {
    int descriptor = Syscalls.openSocket(Syscalls.SOCK_DGRAM);
    loop.registerSocket(descriptor, Syscalls.EPOLLIN, mask -> receiveDatagrams(descriptor));
    Syscalls.setOption(descriptor, Syscalls.IPPROTO_IP, Syscalls.IP_PKTINFO, 1);
    Syscalls.setOption(descriptor, Syscalls.SOL_SOCKET, Syscalls.SO_RCVBUF, BUFFER_BYTES);
    Syscalls.setOption(descriptor, Syscalls.SOL_SOCKET, Syscalls.SO_SNDBUF, BUFFER_BYTES);
    descriptors.add(descriptor);
    return descriptor;
  }

  private void queueDatagram(FlowKey key, Server server, byte[] packet) {
    if (unsentCount == 0) {
      loop.execute(this::sendDatagrams);
    } else if (unsentCount == DatagramBatch.CAPACITY || unsentDescriptor != key.descriptor()) {
      sendDatagrams();
    }
    unsentDescriptor = key.descriptor();
    unsent.setDatagram(unsentCount++, key.localAddress(), server, packet);
  }

  private void sendDatagrams() {
    unsent.sendDatagrams(unsentDescriptor, unsentCount);
    unsentCount = 0;
  }

  private void receiveDatagrams(int descriptor) {
    int count = DatagramBatch.CAPACITY;
    for (int batch = 0; batch < MAX_BATCHES_PER_TURN && count == DatagramBatch.CAPACITY; batch++) {
      count = received.receiveDatagrams(descriptor);
      for (int index = 0; index < count; index++) {
        Consumer<byte[]> receiver =
            receivers.get(
                new FlowKey(
                    descriptor,
                    hasSourceAddresses ? received.getLocalAddress(index) : 0,
                    received.getRemoteAddress(index),
                    received.getRemotePort(index)));
        if (receiver != null) {
          receiver.accept(received.copyPayload(index));
        }
      }
    }
  }
}
