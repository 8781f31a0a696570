package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A relay and its machines on real sockets, with restarts, cuts, clones and stalled readers. */
class RelayFaultTest extends NetworkFixture {
  private static final ByteString LARGE_FRAME = Bytes.wrap(new byte[Connection.MAX_FRAME_BYTES]);

  /** About 60 MB: far more than a stream's window and the kernel's buffers. */
  private static final int FLOOD_FRAME_COUNT = 1_000;

  @Test
  void parkedDialCompletesWhenItsTargetRegisters() throws Exception {
    TestMachine target = startMachine();
    RecordingConnection outgoing = startMachine().dial(target, relayAddress);
    waitUntil(() -> readGauge("parked.dials") == 1);

    Cancellable firstRequest = target.transport.registerAtRelay(relayAddress);
    Cancellable secondRequest = target.transport.registerAtRelay(relay.getAddress());
    firstRequest.cancel();
    firstRequest.cancel();

    outgoing.awaitOpen();
    assertThat(readGauge("registrations")).isEqualTo(1);
    secondRequest.cancel();
    waitUntil(() -> readGauge("sockets") == 0);
  }

  @Test
  void heartbeatsOfManyStreamsArriveWithoutOtherTraffic() throws Exception {
    TestMachine target = startMachine(options -> options.relay(relayAddress));
    TestMachine dialer = startMachine();
    for (int index = 0; index < 52; index++) {
      RecordingConnection outgoing = dialer.dial(target, relayAddress);
      RecordingConnection incoming = target.takeConnection();
      outgoing.awaitOpen();
      outgoing.sendText("h");

      assertThat(incoming.takeText()).isEqualTo("first");
      assertThat(incoming.takeText()).isEqualTo("h");
    }
  }

  @Test
  void registrationReturnsAfterTheRelayRestarts() throws Exception {
    AtomicInteger relayPort = new AtomicInteger(relayAddress.getServerUri().getPort());
    TestProxy front =
        startProxy(
            (input, output) -> {
              TestProxy.negotiateHttpConnect(input, output);
              return relayPort.get();
            });
    Address publicAddress = relayAddress;
    TestMachine target =
        startMachine(options -> options.relay(publicAddress).proxy(front.getHttpUri()));
    waitUntil(() -> readGauge("registrations") == 1);

    RelayServer oldRelay = relay;
    startRelay(RelayServer.builder(ANY_PORT));
    relayPort.set(relayAddress.getServerUri().getPort());
    oldRelay.close();

    waitUntil(() -> readGauge("registrations") == 1);
    startMachine(options -> options.proxy(front.getHttpUri())).dial(target, publicAddress);
    assertThat(target.takeConnection().takeText()).isEqualTo("first");
  }

  @Test
  void registrationReturnsAfterASilentCutDespiteAStuckAttempt() throws Exception {
    AtomicBoolean stallNextAttempt = new AtomicBoolean();
    TestProxy front =
        startProxy(
            (input, output) -> {
              int port = TestProxy.negotiateHttpConnect(input, output);
              if (stallNextAttempt.getAndSet(false)) {
                input.transferTo(OutputStream.nullOutputStream());
              }
              return port;
            });
    TestMachine target =
        startMachine(options -> options.relay(relayAddress).proxy(front.getHttpUri()));
    waitUntil(() -> readGauge("registrations") == 1);
    RecordingConnection outgoing = startMachine().dial(target, relayAddress);
    RecordingConnection incoming = target.takeConnection();

    stallNextAttempt.set(true);
    front.tunnels.forEach(tunnel -> tunnel.discarding = true);

    assertThat(incoming.awaitClose()).contains("Heartbeat timeout");
    outgoing.awaitClose();
    waitUntil(() -> !stallNextAttempt.get());
    // The dial is parked for less time than the stuck attempt lasts.
    startMachine().dial(target, relayAddress).awaitOpen();
  }

  @Test
  void machinesWithOneKeyStayRegisteredAndShareTheDials() throws Exception {
    TestMachine original = startMachine(options -> options.relay(relayAddress));
    waitUntil(() -> readGauge("registrations") == 1);
    TestMachine dialer = startMachine();
    RecordingConnection earlier = dialer.dial(original, relayAddress);
    RecordingConnection earlierIncoming = original.takeConnection();
    TestMachine clone =
        closeAfterTest(new TestMachine(original.identity, options -> options.relay(relayAddress)));
    waitUntil(() -> readGauge("registrations") == 2);

    dialer.dial(original, relayAddress);
    dialer.dial(original, relayAddress);
    earlierIncoming.sendText("still open");

    assertThat(original.takeConnection().takeText()).isEqualTo("first");
    assertThat(clone.takeConnection().takeText()).isEqualTo("first");
    assertThat(earlier.takeText()).isEqualTo("still open");
  }

  @Test
  void stalledReaderBlocksOnlyItsOwnStreamAndLosesNothing() throws Exception {
    TestMachine target = startMachine(options -> options.relay(relayAddress));
    waitUntil(() -> readGauge("registrations") == 1);
    TestProxy front = startProxy(TestProxy::negotiateHttpConnect);
    RecordingConnection stalled =
        startMachine(options -> options.proxy(front.getHttpUri())).dial(target, relayAddress);
    int sentCount = floodStalledReader(target.takeConnection(), front);

    assertThat(readGauge("buffered.bytes")).isLessThanOrEqualTo(6 << 20);
    RecordingConnection other = startMachine().dial(target, relayAddress);
    target.takeConnection().sendText("unaffected");
    assertThat(other.takeText()).isEqualTo("unaffected");
    front.tunnels.get(0).downstreamPermit.release();
    for (int index = 0; index < sentCount; index++) {
      assertThat(stalled.takeFrame().size()).isEqualTo(LARGE_FRAME.size());
    }
  }

  @Test
  void stalledReaderMakesADirectConnectionUnwritable() throws Exception {
    TestMachine target = startMachine(options -> options.listen(ANY_PORT));
    TestProxy front = startForwarder(target.transport.getListenAddress());
    startMachine().dial(target, front.getAddress());
    RecordingConnection incoming = target.takeConnection();
    floodStalledReader(incoming, front);

    front.tunnels.get(0).downstreamPermit.release();

    assertThat(incoming.sendWhenWritable(LARGE_FRAME, RecordingConnection.TIMEOUT_SECONDS))
        .isTrue();
  }

  /** Sends until backpressure stops it, and returns the number of frames. */
  private static int floodStalledReader(RecordingConnection sender, TestProxy front)
      throws InterruptedException {
    front.tunnels.get(0).downstreamPermit.acquire();
    int sentCount = 0;
    while (sender.sendWhenWritable(LARGE_FRAME, 1)) {
      assertThat(++sentCount).isLessThan(FLOOD_FRAME_COUNT);
    }
    assertThat(sender.isClosed()).isFalse();
    return sentCount;
  }
}
