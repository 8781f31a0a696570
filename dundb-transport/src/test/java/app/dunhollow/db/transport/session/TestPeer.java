package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A machine on a virtual network, which records the streams that it accepts. */
final class TestPeer {
  static final int MAX_UNAUTHORIZED_SESSION_COUNT = 200;

  final Identity identity;
  final VirtualTransport transport;
  final List<RecordedStream> accepted = new ArrayList<>();
  final PausableScheduler threads;
  final InterceptedNetwork packets;
  SessionNetwork network;
  Consumer<RecordedStream> onAccept = stream -> stream.stream.markAuthorized();
  BiConsumer<NoiseHandshaker, Clock> handshakerSetup = (handshaker, clock) -> {};
  long clockOffsetMillis;
  long handshakeDelayMillis;
  private final SessionFixture fixture;

  TestPeer(SessionFixture fixture, Identity identity, List<Address> addresses) {
    this.fixture = fixture;
    this.identity = identity;
    transport = fixture.virtualNetwork.attach(identity.getId(), addresses);
    threads = new PausableScheduler(fixture.scheduler);
    transport.setEventExecutor(threads);
    packets = new InterceptedNetwork(transport);
    start();
  }

  void start() {
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            return fixture.scheduler.getWallMillis() + clockOffsetMillis;
          }

          @Override
          public long getMonotonicMillis() {
            return fixture.scheduler.getMonotonicMillis();
          }
        };
    NoiseHandshaker handshaker = new NoiseHandshaker(identity, fixture.random);
    handshakerSetup.accept(handshaker, clock);
    network =
        new SessionNetwork(
            handshaker,
            packets,
            new DialPolicy(new Environment(clock, fixture.random, threads)),
            new HandshakeQueue(this::startHandshake, clock, 16 << 20),
            (long) MAX_UNAUTHORIZED_SESSION_COUNT * SessionNetwork.UNAUTHORIZED_SESSION_BYTES);
    network.acceptStreams(
        (stream, opening) -> {
          RecordedStream recorded = new RecordedStream();
          recorded.stream = stream;
          recorded.opening = opening;
          accepted.add(recorded);
          onAccept.accept(recorded);
          return recorded;
        });
  }

  private void startHandshake(Runnable task) {
    if (handshakeDelayMillis == 0) {
      threads.execute(task);
    } else {
      threads.schedule(handshakeDelayMillis, task);
    }
  }

  RecordedStream open(TestPeer peer) {
    return open(
        peer.transport.getEndpoint(),
        DialPriority.NORMAL,
        () -> ByteString.copyFromUtf8("opening"));
  }

  RecordedStream open(Endpoint peer, DialPriority priority, Supplier<ByteString> opening) {
    RecordedStream recorded = new RecordedStream();
    recorded.stream = network.openStream(peer, priority, opening, recorded);
    return recorded;
  }
}
