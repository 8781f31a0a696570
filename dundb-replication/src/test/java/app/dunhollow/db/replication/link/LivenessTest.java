package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LivenessTest extends LinkFixture {
  @Test
  void silentCutIsDetectedAtBothEnds() {
    RecordingListener opened = connectClient();
    network.cutLinks(client.transport, server.transport);

    assertWithin(2_500, () -> opened.isClosed() && server.accepted.get(0).isClosed());
  }

  @Test
  void oneWayCutIsDetectedByTheReceiverWhichTellsTheSender() {
    RecordingListener opened = connectClient();
    network.getLink(client.transport, server.transport).cut();

    assertWithin(2_500, server.accepted.get(0)::isClosed);
    assertWithin(900, opened::isClosed);
  }

  @Test
  void bothEndsOfASlowLinkSuspectAOneWayCutBeforeItsTimeout() {
    RecordingListener opened = connectClient();

    network.getLink(client.transport, server.transport).cut();

    assertWithin(1_500, () -> server.accepted.get(0).suspected);
    assertWithin(900, () -> opened.suspected);
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void suspicionEndsWhenStalledFramesArrive() {
    RecordingListener opened = connectClient();
    network.getLink(server.transport, client.transport).setDelayMillis(2_000);
    assertWithin(3_000, () -> opened.suspected);

    assertWithin(1_000, () -> !opened.suspected);
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void returnToForegroundDetectsAOneWayCutDespiteIncomingMessages() {
    server.network.followPeerHeartbeats();
    RecordingListener opened = connectClient();
    client.network.setForeground(false);
    scheduler.advanceTime(10_000);
    network.getLink(client.transport, server.transport).cut();

    client.network.setForeground(true);
    for (int index = 0; index < 7; index++) {
      server.accepted.get(0).stream.sendMessage(generateBytes(10));
      scheduler.advanceTime(500);
    }

    assertThat(opened.isClosed()).isTrue();
  }

  @Test
  void saturatedOneMegabitLinkStaysOpenInBothDirections() {
    network.getLink(client.transport, server.transport).setBytesPerSecond(125_000);
    network.getLink(server.transport, client.transport).setBytesPerSecond(125_000);
    ByteString payload = generateBytes(4 * MEBIBYTE);
    server.replies = List.of(payload);
    RecordingListener opened = client.openStream(server);
    opened.stream.sendMessage(payload);
    scheduler.advanceTime(45_000);

    assertThat(opened.closeReason).isNull();
    assertThat(opened.messages).containsExactly(payload);
    assertThat(server.accepted.get(0).messages).containsExactly(payload);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 150})
  void transfersSharingFiveMegabitUplinkAllComplete(int transferCount) {
    server.transport.setUplinkBytesPerSecond(625_000);
    List<RecordingListener> streams = new ArrayList<>(List.of(connectClient()));
    server.replies = List.of(generateBytes(200_000));
    for (int index = 0; index < transferCount; index++) {
      streams.add(addMachine().openStream(server));
    }
    scheduler.advanceTime(60_000);

    assertThat(streams).allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());
  }

  @Test
  void linkSlowerThanOneFramePerTimeoutCompletesAfterRetries() {
    network.getLink(server.transport, client.transport).setBytesPerSecond(2_000);
    server.replies = List.of(generateBytes(100_000));
    List<ByteString> received = new ArrayList<>();
    for (int attempt = 0; attempt < 20 && received.isEmpty(); attempt++) {
      RecordingListener opened = client.openStream(server);
      assertWithin(600_000, () -> opened.isClosed() || !opened.messages.isEmpty());
      received.addAll(opened.messages);
    }

    assertThat(received).isEqualTo(server.replies);
  }

  @Test
  void localStallIsNotCountedAsSilence() {
    AtomicLong stallEndMillis = new AtomicLong();
    Scheduler stalling =
        new Scheduler() {
          @Override
          public Cancellable schedule(long delayMillis, Runnable task) {
            long stallMillis = stallEndMillis.get() - scheduler.getMonotonicMillis();
            return scheduler.schedule(Math.max(delayMillis, stallMillis), task);
          }

          @Override
          public void executeInBackground(Runnable task) {
            execute(task);
          }

          @Override
          public void execute(Runnable task) {
            schedule(0, task);
          }
        };
    Environment shared = new Environment(scheduler, random, stalling);
    RecordingListener opened =
        new LinkMachine(client.transport, shared)
            .openStream(new LinkMachine(server.transport, shared));
    scheduler.advanceTime(8_000);

    stallEndMillis.set(38_000);
    scheduler.advanceTime(60_000);

    assertThat(opened.connected).isTrue();
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void foregroundDeviceDetectsCutFromBackgroundPeer() {
    RecordingListener opened = connectClient();
    server.network.setForeground(false);
    scheduler.advanceTime(100_000);
    assertThat(opened.closeReason).isNull();

    network.cutLinks(client.transport, server.transport);

    assertWithin(2_500, opened::isClosed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backgroundModeSlowsHeartbeatsOfBothEndsAndForegroundRestoresThem(boolean peerIsHost) {
    if (peerIsHost) {
      server.network.followPeerHeartbeats();
    } else {
      server.network.setForeground(false);
    }
    RecordingListener opened = connectClient();
    client.network.setForeground(false);
    long frameCount = network.getFrameCount();
    scheduler.advanceTime(610_000);
    assertThat(network.getFrameCount() - frameCount).isBetween(48L, 54L);

    client.network.setForeground(true);
    scheduler.advanceTime(10_000);
    assertThat(opened.closeReason).isNull();

    network.cutLinks(client.transport, server.transport);
    assertWithin(2_500, () -> opened.isClosed() && server.accepted.get(0).isClosed());
  }

  @Test
  void networkChangeFindsDeadConnectionInBackgroundMode() {
    server.network.followPeerHeartbeats();
    RecordingListener opened = connectClient();
    client.network.setForeground(false);
    scheduler.advanceTime(5_000);
    network.cutLinks(client.transport, server.transport);

    client.network.notifyNetworkChanged();

    assertWithin(3_500, opened::isClosed);
  }

  @Test
  void connectionWithoutStreamsCloses() {
    connectClient().stream.close();
    scheduler.advanceTime(17_000);

    assertThat(client.transport.getConnectionCount()).isZero();
    assertThat(server.transport.getConnectionCount()).isZero();
  }
}
