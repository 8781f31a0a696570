package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.Protocol;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a responder offers to an admission controller, and what its dialers do meanwhile. */
class OverloadTest extends SlowLinkFixture {
  @ParameterizedTest
  @EnumSource
  void admissionShedsBeforeASessionExistsAndTheDialerRetries(Protocol protocol) {
    selectProtocol(protocol);
    AtomicBoolean admitting = new AtomicBoolean();
    server.network.setHandshakeAdmission((channel, queueDelayMillis) -> admitting.get());

    RecordedStream opened = client.open(server);
    waitUntil(() -> !opened.dialFailures.isEmpty(), 10_000);

    assertThat(opened.dialFailures.get(0)).contains("overloaded");
    assertThat(server.network.countSessions()).isZero();
    admitting.set(true);
    waitUntil(opened::isAnswered, 10_000);
  }

  @Test
  void joinWhoseHandshakeIsQueuedOpensNoParallelConnections() {
    virtualNetwork.setDefaultDelayMillis(50);
    virtualNetwork.emulateSlowStart(14_000);
    server.handshakeDelayMillis = 400;
    request(addPeer());
    scheduler.advanceTime(100);

    RecordedStream opened = request(client);
    waitUntil(opened::isAnswered, 600);

    assertThat(client.transport.getDialCount()).isEqualTo(2);
  }

  @Test
  void unsentBytesFollowTheSendQueues() {
    RecordedStream opened = connectClient();
    RecordedStream aborted = client.open(server);
    RecordedStream pending = client.open(addPeer());
    scheduler.advanceTime(3_000);
    List.of(opened, aborted, pending)
        .forEach(stream -> stream.stream.sendMessage(generateBytes(MEBIBYTE)));
    assertThat(client.network.countUnsentBytes()).isBetween(3L * MEBIBYTE, 3L * MEBIBYTE + 1_000);

    pending.stream.close();
    server.accepted.get(1).stream.close();
    waitUntil(() -> getAccepted().receivedBytes == MEBIBYTE && aborted.isClosed(), 60_000);

    assertThat(client.network.countUnsentBytes()).isZero();
  }
}
