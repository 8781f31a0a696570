package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalSharingTest {
  private static final int GROUP_BYTES = 600_000;
  private static final int DELAY_MILLIS = 200;

  private final TestGroup group = new TestGroup(3, DELAY_MILLIS);
  private final List<TestMachine> joiners = new ArrayList<>();
  private Invitation invitation;

  @BeforeEach
  void createGroup() {
    group.founder.writeRows("row", 60, GROUP_BYTES / 60);
    invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
  }

  @Test
  void laterJoinersFetchTheSnapshotLocally() {
    joinDevices(4, true);

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(2 * DELAY_MILLIS + 400, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES / 20);
  }

  @Test
void simultaneousJoinersWaitForLocalSources() {
joinDevices(4, true);
List<TestMachine> later = new ArrayList<>();

for (int index = 0; index < 22; index++) { later.add(startJoin("school", true)); }

group.assertWithin(5_000, () -> later.stream().allMatch(TestMachine::isWritable));
assertThat(later).filteredOn(joiner -> countHostBytes(joiner) > GROUP_BYTES / 2).hasSizeLessThan(9);
}

@Test void isolatedJoinerIsAsFastAsTheFirst() {
    long firstMillis = timeFirstJoin();
    joinDevices(3, false);

    assertJoinsWithin(firstMillis + 50, startJoin("school", false));
  }

  @Test
  void joinerAsksItsDonorWhenTheLocalPeersAreGone() {
    long firstMillis = timeFirstJoin();
    joinDevices(3, true);
    joiners.forEach(TestMachine::powerOff);

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(firstMillis + 2 * DELAY_MILLIS + 700, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES * 11 / 10);
  }

  @Test
  void joinerAsksItsDonorWhenTheLocalPeersStall() {
    joinDevices(4, true);
    List<TestMachine> peers = List.copyOf(joiners);

    TestMachine joiner = startJoin("school", true);
    peers.forEach(peer -> group.getLink(peer, joiner).stallAfterBytes(GROUP_BYTES / 4));

    assertJoinsWithin(4 * DELAY_MILLIS + 1_500, joiner);
    assertThat(countHostBytes(joiner)).isBetween(GROUP_BYTES / 3L, GROUP_BYTES * 19L / 20);
  }

  @Test
  void deviceBehindAnotherAddressIsNotIntroduced() {
    joinDevices(4, true);
    List<TestMachine> peers = List.copyOf(joiners);

    TestMachine joiner = startJoin("home", true);

    assertJoinsWithin(5_000, joiner);
    assertThat(peers).allMatch(peer -> group.getLink(joiner, peer).getByteCount() == 0);
  }

  private long timeFirstJoin() {
    long startMillis = group.scheduler.getMonotonicMillis();
    joinDevices(1, true);
    return group.scheduler.getMonotonicMillis() - startMillis;
  }

  private void joinDevices(int count, boolean reachesPeers) {
    for (int index = 0; index < count; index++) {
      assertJoinsWithin(5_000, startJoin("school", reachesPeers));
    }
  }

  private TestMachine startJoin(String publicHost, boolean reachesPeers) {
    TestMachine joiner = group.startJoin(invitation);
    joiner.transport.setPublicHost(publicHost);
    joiners.forEach(peer -> group.network.setDelayMillis(peer.transport, joiner.transport, 2));
    if (!reachesPeers) {
      group.partition(joiners, List.of(joiner));
    }
    joiners.add(joiner);
    return joiner;
  }

  private void assertJoinsWithin(long timeoutMillis, TestMachine joiner) {
    group.assertWithin(timeoutMillis, joiner::isWritable);
    assertThat(joiner.disk.getRows().equals(group.founder.disk.getRows())).isTrue();
  }

  private long countHostBytes(TestMachine joiner) {
    return group.hosts.stream().mapToLong(joiner::getReceivedBytes).sum();
  }
}
