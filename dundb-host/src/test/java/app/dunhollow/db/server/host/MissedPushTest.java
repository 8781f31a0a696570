package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes whose push is easily lost or delayed. */
class MissedPushTest extends PushFixture {
  /** The hosts return to disks that lack commits, which the member has only in a snapshot. */
  @Test
  void commitsInsideASnapshotWakeAStoppedDevice() {
    VirtualDevice member = writer.startJoiner().awaitWritable();
    advanceTime(15_000);
    stopDevice(member);
    stopDevice(phone);
    List<MemoryHostStorage> backups = owners.stream().map(owner -> owner.storage).toList();
    owners.forEach(VirtualHost::restartEmpty);
    for (int index = 0; index < 20; index++) {
      String deletedText = index + "x".repeat(30_000);
      writer.writeText(deletedText);
      writer.texts.remove(deletedText);
    }
    writer.writeText("last");
    advanceTime(120_000);
    stopDevice(writer);
    member.start();
    advanceTime(20_000);
    assertThat(member.texts).containsOnly("first", "last");
    stopDevice(member);
    owners.forEach(VirtualHost::kill);
    for (int index = 0; index < owners.size(); index++) {
      owners.get(index).storage = backups.get(index);
      owners.get(index).start();
    }
    advanceTime(20_000);
    assertThat(tokens).isEmpty();

    member.start();
    advanceTime(20_000);

    assertThat(tokens).containsExactly(TOKEN);
    stopDevice(member);
    phone.start();
    fleet.waitUntil(() -> phone.texts.contains("last"));
  }

  @Test
  @ExpectedToFail("A host keeps its pending pushes only in memory")
  void pendingPushSurvivesARestartOfTheHosts() {
    stopDevice(phone);
    writeText();
    writer.awaitReplicated();

    fleet.hosts.forEach(VirtualHost::kill);
    fleet.hosts.forEach(VirtualHost::start);
    advanceTime(180_000);

    assertThat(tokens).contains(TOKEN);
  }

  @Test
  @ExpectedToFail("The transport's acknowledgement counts as a sync, and precedes the storage")
  void deviceThatIsKilledBeforeItStoresAnEntryIsWoken() {
    VirtualFleet.ProcessScheduler replicaScheduler = fleet.new ProcessScheduler();
    stopDevice(phone);
    phone.scheduler = replicaScheduler;
    phone.start();
    advanceTime(15_000);
    replicaScheduler.setPaused(true);
    writeText();
    advanceTime(PUSH_TIMEOUT_MILLIS);
    assertThat(phone.texts).isNotEqualTo(writer.texts);

    phone.transport.powerOff();
    advanceTime(180_000);

    assertThat(tokens).contains(TOKEN);
  }

  @Test
  @ExpectedToFail("A refill copies no tokens; only a change of the group does")
  void tokenSurvivesTheRefillOfEachOwnerInTurn() {
    stopDevice(phone);
    for (VirtualHost owner : owners) {
      owner.restartEmpty();
      fleet.awaitSettled(List.of(writer));
    }
    advanceTime(20_000);

    writeAndExpect(TOKEN);
  }

  @Test
  @ExpectedToFail("An owner that misses two surveys in a row counts as down in between")
  void syncAtAnOwnerBetweenTwoOfItsOutagesEndsTheMinute() {
    stopDevice(phone);
    owners.get(0).kill();
    advanceTime(10_000);
    writeAndExpect(TOKEN);
    owners.get(0).start();
    advanceTime(15_000);
    syncPhone();
    owners.get(0).kill();
    advanceTime(10_000);

    writeAndExpect(TOKEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000, 12_000, 50_000})
  void syncOnASurvivingSessionEndsTheMinute(int silenceMillis) {
    fleet.network.isolateMachine(phone.transport);
    writeAndExpect(TOKEN);
    fleet.network.healAllLinks();
    fleet.waitUntil(() -> phone.texts.equals(writer.texts));
    advanceTime(1_000);

    fleet.network.isolateMachine(phone.transport);
    advanceTime(silenceMillis);

    writeAndExpect(TOKEN);
  }
}
