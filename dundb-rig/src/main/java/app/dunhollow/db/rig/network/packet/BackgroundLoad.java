package app.dunhollow.db.rig.network.packet;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.LinkProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Sends datagrams in both directions between many devices and two relays, which read none. */
public final class BackgroundLoad implements AutoCloseable {
  private static final int RELAY_COUNT = 2;
  private static final int THREAD_COUNT = 2;
  private static final int PAYLOAD_BYTES = 400;
  private static final int PORT = 7_400;
  private static final long PAUSE_NANOS = 200_000;

  private record Socket(
      EmulatedMachine machine, DatagramChannel channel, InetSocketAddress address) {}

  private final List<Socket> sockets = new ArrayList<>();
  private final List<CompletableFuture<Void>> senders = new ArrayList<>();
  private final long startNanos;
  private volatile boolean closed;

  /** Starts the load, or does nothing if {@code deviceCount} is 0. */
  public BackgroundLoad(
      PacketNetwork network, LinkProfile profile, int deviceCount, int packetsPerSecond) {
    for (int index = 0; deviceCount > 0 && index < RELAY_COUNT + deviceCount; index++) {
      EmulatedMachine machine =
          network.createMachine("load-" + index, index < RELAY_COUNT ? Role.RELAY : Role.DEVICE);
      if (index >= RELAY_COUNT) {
        machine.configureLink(profile, new Random(index));
      }
      InetSocketAddress address = new InetSocketAddress(network.getAddress(machine), PORT);
      DatagramChannel channel =
          network.getNamespace(machine).callInside(() -> DatagramChannel.open().bind(address));
      sockets.add(new Socket(machine, channel, address));
    }
    startNanos = System.nanoTime();
    for (int index = 0; deviceCount > 0 && index < THREAD_COUNT; index++) {
      Random random = new Random(index);
      senders.add(
          CompletableFuture.runAsync(
              () -> sendUntilClosed(random, 1e9 * THREAD_COUNT / packetsPerSecond),
              task -> DaemonThreads.startThread("background-load", task)));
    }
  }

  /** Returns the mean rate at which the emulator has read the packets of this load. */
  public double measurePacketsPerSecond() {
    return sockets.stream().mapToLong(socket -> socket.machine().getSentPacketCount()).sum()
        * 1e9
        / (System.nanoTime() - startNanos);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    senders.forEach(CompletableFuture::join);
    for (Socket socket : sockets) {
      socket.channel().close();
    }
  }

  private void sendUntilClosed(Random random, double nanosPerPacket) {
    ByteBuffer payload = ByteBuffer.allocateDirect(PAYLOAD_BYTES);
    try {
      for (long index = 0; !closed; index++) {
        if (System.nanoTime() - startNanos < index * nanosPerPacket) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        Socket relay = sockets.get(random.nextInt(RELAY_COUNT));
        Socket device = sockets.get(random.nextInt(RELAY_COUNT, sockets.size()));
        boolean upward = index % 2 == 0;
        (upward ? device : relay)
            .channel()
            .send(payload.clear(), (upward ? relay : device).address());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
