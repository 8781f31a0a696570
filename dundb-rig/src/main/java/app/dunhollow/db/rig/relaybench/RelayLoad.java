package app.dunhollow.db.rig.relaybench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.command.LinuxDatagramSocket;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.socket.Datagram;
import app.dunhollow.db.transport.socket.NativeDatagramSocket;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/**
 * One thread's machines and dialers, each with an address in 127/8. A dialer sends numbered packets
 * to its machine, which returns them, so each is forwarded twice. Confined to one thread.
 */
final class RelayLoad implements AutoCloseable {
  /** The first machines of each thread are light users, and the next ones heavy users. */
  static final int LIGHT_COUNT = 20;

  static final int HEAVY_COUNT = 100;
  static final int MAX_MACHINE_COUNT = 1 << 16;

  private static final int LIGHT_PACKETS_PER_SECOND = 50;
  private static final int DIALER_BIT = 1 << 22;
  private static final int HEADER_BYTES = 1 + RelayPackets.ROUTE_BYTES;
  private static final int INSTANCE = 1;
  private static final int REGISTRATION_WINDOW = 32;
  private static final long REGISTRATION_RETRY_NANOS = 200_000_000;
  private static final long KEEPALIVE_NANOS = 20_000_000_000L;
  private static final long DRAIN_NANOS = 300_000_000;

  /**
   * The packets of one phase.
   *
   * @param offeredCount those that were sent to the relay, in both directions
   * @param lightOfferedCount those of the light users among them
   */
  record Counts(
      long offeredCount,
      long forwardedCount,
      long lightOfferedCount,
      long lightForwardedCount,
      long heavyForwardedCount) {
    Counts add(Counts other) {
      return new Counts(
          offeredCount + other.offeredCount,
          forwardedCount + other.forwardedCount,
          lightOfferedCount + other.lightOfferedCount,
          lightForwardedCount + other.lightForwardedCount,
          heavyForwardedCount + other.heavyForwardedCount);
    }
  }

  private final DatagramChannel channel;
  private final NativeDatagramSocket socket;
  private final Address relay;
  private final InetSocketAddress relaySocket;
  private final int threadIndex;
  private final int packetBytes;
  private final Random random;
  private final Identity[] identities;
  private final ByteString[] routes;
  private final BitSet registered = new BitSet();
  private long offeredCount;
  private long forwardedCount;
  private long lightOfferedCount;
  private long lightForwardedCount;
  private long heavyForwardedCount;
  private int keepaliveIndex;

  RelayLoad(Address relay, int threadIndex, int machineCount, int packetBytes) throws IOException {
    this.relay = relay.toRelayed();
    this.threadIndex = threadIndex;
    this.packetBytes = packetBytes;
    relaySocket =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), relay.getServerUri().getPort());
    random = new Random(threadIndex);
    identities = new Identity[machineCount];
    routes = new ByteString[machineCount];
    channel =
        DatagramChannel.open()
            .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
            .bind(new InetSocketAddress(0));
    channel.configureBlocking(false);
    socket = LinuxDatagramSocket.wrapSocket(channel);
  }

  void createKeys() {
    for (int index = 0; index < identities.length; index++) {
      identities[index] = Identity.generate(random);
      routes[index] =
          RelayPackets.createRoute(
              identities[index].getId(), relay.uri(), RelayPackets.ANY_INSTANCE);
    }
  }

  /** Also dials each machine once, so that the phases measure established routes. */
  void registerMachines() throws IOException {
    for (int start = 0; start < identities.length; start += REGISTRATION_WINDOW) {
      int end = Math.min(identities.length, start + REGISTRATION_WINDOW);
      long retryNanos = System.nanoTime();
      while (registered.nextClearBit(start) < end) {
        if (System.nanoTime() - retryNanos >= 0) {
          retryNanos = System.nanoTime() + REGISTRATION_RETRY_NANOS;
          for (int index = start; index < end; index++) {
            sendPacket(index, RelayPackets.createKeepalive());
          }
        }
        receivePackets();
      }
    }
  }

  /** Dials {@code packetsPerSecond}, of which the heavy users take {@code heavyPercent}. */
  Counts runPhase(double packetsPerSecond, int heavyPercent, long durationNanos)
      throws IOException {
    offeredCount = 0;
    forwardedCount = 0;
    lightOfferedCount = 0;
    lightForwardedCount = 0;
    heavyForwardedCount = 0;
    long startNanos = System.nanoTime();
    long dialedCount = 0;
    long lightCount = 0;
    long keepaliveCount = 0;
    for (long nanos = 0; nanos < durationNanos; nanos = System.nanoTime() - startNanos) {
      for (int count = 0; count < 16 && dialedCount < nanos * packetsPerSecond / 1e9; count++) {
        dialedCount++;
        int userCount =
            random.nextInt(100) < heavyPercent ? HEAVY_COUNT : routes.length - LIGHT_COUNT;
        dialMachine(LIGHT_COUNT + random.nextInt(userCount));
      }
      if (lightCount < nanos * LIGHT_COUNT * LIGHT_PACKETS_PER_SECOND / 1e9) {
        dialMachine((int) (lightCount++ % LIGHT_COUNT));
      }
      if (keepaliveCount < nanos * routes.length / KEEPALIVE_NANOS) {
        keepaliveCount++;
        keepaliveIndex = (keepaliveIndex + 1) % routes.length;
        sendPacket(keepaliveIndex, RelayPackets.createKeepalive());
      }
      receivePackets();
    }
    long timelyCount = forwardedCount;
    long timelyHeavyCount = heavyForwardedCount;
    long timelyOfferedCount = offeredCount;
    while (System.nanoTime() - startNanos < durationNanos + DRAIN_NANOS) {
      receivePackets();
    }
    return new Counts(
        timelyOfferedCount, timelyCount, lightOfferedCount, lightForwardedCount, timelyHeavyCount);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void dialMachine(int index) throws IOException {
    byte[] packet = RelayPackets.wrapPacket(routes[index], new byte[packetBytes - HEADER_BYTES]);
    ByteBuffer.wrap(packet).putInt(HEADER_BYTES, index);
    offerPacket(index | DIALER_BIT, packet);
  }

  private void offerPacket(int endpoint, byte[] packet) throws IOException {
    offeredCount++;
    lightOfferedCount += (endpoint & ~DIALER_BIT) < LIGHT_COUNT ? 1 : 0;
    sendPacket(endpoint, packet);
  }

  private void sendPacket(int endpoint, byte[] packet) throws IOException {
    int address = (127 << 24) + ((threadIndex + 1) << 16) + endpoint;
    socket.sendPackets(
        relaySocket,
        InetAddress.getByAddress(ByteBuffer.allocate(Integer.BYTES).putInt(address).array()),
        List.of(packet));
  }

  private void receivePackets() throws IOException {
    for (Datagram datagram : socket.receiveDatagrams()) {
      int endpoint =
          ByteBuffer.wrap(requireNonNull(datagram.destination()).getAddress()).getInt()
              & (DIALER_BIT | (MAX_MACHINE_COUNT - 1));
      byte[] packet = datagram.packet();
      if (RelayPackets.isForwarded(packet)) {
        receiveForwarded(endpoint, packet);
      } else {
        receiveResponse(endpoint, Response.parseFrom(packet));
      }
    }
  }

  private void receiveForwarded(int endpoint, byte[] packet) throws IOException {
    int index = endpoint & ~DIALER_BIT;
    if (packet.length != packetBytes || ByteBuffer.wrap(packet).getInt(HEADER_BYTES) != index) {
      throw new IllegalStateException(
          "Machine " + index + " or its dialer has received another's packet");
    }
    forwardedCount++;
    lightForwardedCount += index < LIGHT_COUNT ? 1 : 0;
    heavyForwardedCount += index >= LIGHT_COUNT && index < LIGHT_COUNT + HEAVY_COUNT ? 1 : 0;
    if (endpoint == index) {
      offerPacket(index, packet);
    } else if (RelayPackets.readInstance(routes[index]) == RelayPackets.ANY_INSTANCE) {
      // As a device does, which proves its address.
      routes[index] = RelayPackets.readRoute(packet);
    }
  }

  private void receiveResponse(int index, Response response) throws IOException {
    if (response.hasRegistered()) {
      if (!registered.get(index)) {
        dialMachine(index);
      }
      registered.set(index);
    } else if (response.hasRetryTicket()) {
      Register proof =
          RegistrationProofs.createProof(
              identities[index], relay, response.getRetryTicket(), INSTANCE);
      sendPacket(index, Requests.createRequest().setRegister(proof).build().toByteArray());
    } else {
      throw new IllegalStateException("The relay has refused a packet: " + response.getRefusal());
    }
  }
}
