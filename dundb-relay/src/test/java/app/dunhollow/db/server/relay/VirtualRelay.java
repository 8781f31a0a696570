package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayDialer;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.relay.RelayRegistrations;
import app.dunhollow.db.transport.session.HandshakeQueue;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The production relay, registrations and dialers on a virtual network, 50 ms from the relay. */
class VirtualRelay {
  static final Address ADDRESS = Address.parse("relay+tcp://relay:1");
  private static final Address DIRECT_ADDRESS = Address.parse("relay:1");

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Random random = new Random(1);
  final VirtualNetwork network = new VirtualNetwork(scheduler, random);
  final VirtualTransport transport =
      network.attach(
          new MachineId(Bytes.generateRandom(random, MachineId.LENGTH)), List.of(DIRECT_ADDRESS));
  final Deque<Runnable> turns = new ArrayDeque<>();
  RelayRouter router;
  RelayAuthorizer authorizer;
  long deliveredCount;
  long batchCount;
  private MeterRegistry meters;

  VirtualRelay() {
    startRelay();
  }

  final void startRelay() {
    meters = new SimpleMeterRegistry();
    router = new RelayRouter(scheduler, random, meters, authorizer, () -> turns::add);
    transport.acceptPackets(
        new PacketListener() {
          @Override
          public void onPacket(PacketChannel channel, byte[] packet) {
            receivePacket(channel, packet);
          }

          @Override
          public void onClose(PacketChannel channel, String reason) {
            router.onClose(channel, reason);
          }
        });
  }

  /** Handles {@code packet} as an idle event loop does. */
  final void receivePacket(PacketChannel channel, byte[] packet) {
    router.onPacket(channel, packet.clone());
    while (!turns.isEmpty()) {
      turns.remove().run();
    }
  }

  final long readGauge(String name) {
    return (long) meters.get("dundb.relay." + name).gauge().value();
  }

  final void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    assertThat(scheduler.runUntil(condition, timeoutMillis))
        .as("within %d ms", timeoutMillis)
        .isTrue();
  }

  /** A socket of the relay whose other end is the test. */
  final class Client implements PacketChannel {
    final Deque<byte[]> packets = new ArrayDeque<>();
    long sentBytes;
    long receivedBytes;
    boolean closed;
    private final String name = "client " + random.nextLong();
    private final Protocol protocol;

    Client(Protocol protocol) {
      this.protocol = protocol;
    }

    void sendToRelay(byte[] packet) {
      sentBytes += packet.length;
      receivePacket(this, packet);
    }

    void forwardBytes(ByteString route, int byteCount) {
      sendToRelay(RelayPackets.wrapPacket(route, new byte[byteCount]));
    }

    Response sendProof(Register proof) throws IOException {
      sendToRelay(Requests.createRequest().setRegister(proof).build().toByteArray());
      return readResponse();
    }

    ByteString requestTicket() throws IOException {
      sendToRelay(RelayPackets.createKeepalive());
      return readResponse().getRetryTicket();
    }

    /** Returns the next ticket. */
    ByteString register(Identity identity, int instance) throws IOException {
      Response response =
          sendProof(RegistrationProofs.createProof(identity, ADDRESS, ByteString.EMPTY, instance));
      if (response.hasRetryTicket()) {
        response =
            sendProof(
                RegistrationProofs.createProof(
                    identity, ADDRESS, response.getRetryTicket(), instance));
      }
      assertThat(response.hasRegistered()).isTrue();
      return response.getRegistered();
    }

    Response readResponse() throws IOException {
      return Response.parseFrom(packets.removeLast());
    }

    @Override
    public void sendPacket(byte[] packet) {
      // A connection keeps the array, and a datagram socket copies it.
      packets.add(isReliable() ? packet : packet.clone());
      deliveredCount++;
      receivedBytes += packet.length;
    }

    @Override
    public void sendPackets(List<byte[]> batch) {
      batchCount++;
      batch.forEach(this::sendPacket);
    }

    /** Does what a native socket does with a datagram, and runs no turn. */
    void sendThroughFilter(byte[] packet) {
      byte[] buffer = router.selectBuffer(this, packet[0], packet.length);
      if (buffer != null) {
        System.arraycopy(packet, 0, buffer, 0, packet.length);
        router.onPacket(this, buffer);
      }
    }

    @Override
    public boolean isReliable() {
      return protocol == Protocol.STREAM;
    }

    @Override
    public Object getRemoteHost() {
      return name;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  /** A process that reaches other machines only through the relay. */
  final class Machine implements PacketNetwork, ChannelDialer {
    final Identity identity;
    final VirtualTransport sockets;
    final SessionNetwork sessions;
    final List<RecordingStream> accepted = new ArrayList<>();

    /** Each delivers a packet as if the relay had sent it on one of this machine's sockets. */
    final List<Consumer<byte[]>> deliveries = new ArrayList<>();

    RelayRegistrations registrations;
    private final DialPolicy policy = new DialPolicy(new Environment(scheduler, random, scheduler));

    Machine(Identity identity) {
      this.identity = identity;
      sockets = network.attach(identity.getId(), List.of());
      sessions =
          new SessionNetwork(
              new NoiseHandshaker(identity, random),
              this,
              policy,
              new HandshakeQueue(scheduler, scheduler, 1 << 20));
      sessions.acceptStreams(
          (stream, opening) -> {
            RecordingStream recording = new RecordingStream();
            recording.stream = stream;
            stream.markAuthorized();
            accepted.add(recording);
            return recording;
          });
    }

    void selectProtocol(Protocol protocol) {
      network
          .getLink(sockets, transport)
          .blockDatagramsAfter(protocol == Protocol.STREAM ? 0 : Long.MAX_VALUE);
    }

    RecordingStream dial(Machine peer) {
      RecordingStream recording = new RecordingStream();
      recording.stream =
          sessions.openStream(
              new Endpoint(peer.identity.getId(), List.of(ADDRESS)),
              DialPriority.HIGH,
              () -> ByteString.EMPTY,
              recording);
      return recording;
    }

    @Override
    public void acceptPackets(PacketListener listener) {
      registrations = new RelayRegistrations(identity, this, policy, listener);
    }

    @Override
    public ChannelDialer getDialer(MachineId peer) {
      return new RelayDialer(this, peer);
    }

    @Override
    public List<Address> getLocalAddresses() {
      return List.of(ADDRESS);
    }

    @Override
    public RelayDirectory getRelayDirectory() {
      return registrations;
    }

    @Override
    public Cancellable registerAtRelay(Address relay) {
      return registrations.addRequest(relay);
    }

    @Override
    public boolean supportsDatagrams(Address address) {
      return true;
    }

    @Override
    public PacketChannel openChannel(Address address, Protocol protocol, PacketListener listener) {
      PacketChannel channel =
          sockets.getDialer(transport.getId()).openChannel(DIRECT_ADDRESS, protocol, listener);
      if (protocol == Protocol.DATAGRAM) {
        deliveries.add(packet -> listener.onPacket(channel, packet));
      }
      return channel;
    }
  }
}
