package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.ArrayList;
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
    server.network.setHandshakeAdmission(
        (purpose, start, refuse) -> {
          if (admitting.get()) {
            start.run();
          } else {
            refuse.refuse(1_000, false);
          }
          return admitting.get();
        });

    RecordedStream opened = client.open(server);
    waitUntil(() -> !opened.dialFailures.isEmpty(), 10_000);

    assertThat(opened.dialFailures.get(0)).contains("overloaded");
    assertThat(server.network.countSessions()).isZero();
    admitting.set(true);
    waitUntil(opened::isAnswered, 10_000);
  }

  @ParameterizedTest
  @EnumSource
  void refusedDialerSendsNothingUntilItsRetryAfterAndThenNoPadding(Protocol protocol) {
    selectProtocol(protocol);
    virtualNetwork.setDefaultDelayMillis(25);
    List<DialPurpose> purposes = new ArrayList<>();
    server.network.setHandshakeAdmission(
        (purpose, start, refuse) -> {
          purposes.add(purpose);
          scheduler.schedule(200, () -> refuse.refuse(4_000, false));
          return false;
        });

    RecordedStream opened = request(client);
    waitUntil(() -> !opened.dialFailures.isEmpty(), 1_000);
    scheduler.advanceTime(100);
    long packetCount = getLink(client, server).getPacketCount();
    scheduler.advanceTime(1_800);

    assertThat(getLink(client, server).getPacketCount()).isEqualTo(packetCount);
    assertThat(purposes).containsExactly(DialPurpose.DIAL_PURPOSE_JOIN);
    waitUntil(() -> purposes.size() == 2, 2_500);
    assertThat(getLink(client, server).getPacketCount()).isLessThanOrEqualTo(packetCount + 3);
  }

  @Test
  void retriesOfALongOverloadBackOff() {
    virtualNetwork.setDefaultDelayMillis(25);
    List<Long> attemptMillis = new ArrayList<>();
    server.network.setHandshakeAdmission(
        (purpose, start, refuser) -> {
          attemptMillis.add(scheduler.getMonotonicMillis());
          scheduler.schedule(100, () -> refuser.refuse(1_000, true));
          return false;
        });

    RecordedStream opened = client.open(server);
    scheduler.advanceTime(120_000);

    assertThat(opened.dialFailures.get(0)).contains(StreamListener.FLEET_OVERLOADED);
    assertThat(attemptMillis.get(3) - attemptMillis.get(0)).isLessThan(3_500);
    assertThat(attemptMillis).hasSizeBetween(10, 20);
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
