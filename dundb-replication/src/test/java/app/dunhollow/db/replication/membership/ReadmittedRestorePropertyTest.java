package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A device is removed and invited again several times, and then restores any of its backups. Since
 * its old key is a member, it must become writable under its new key without an admin's action, in
 * whatever order it learns of the removals and admissions.
 */
class ReadmittedRestorePropertyTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("dundb.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredDeviceBecomesWritableWithoutConfirmation(int seed) {
    Random random = new Random(seed * 7919L);
    TestGroup group = new TestGroup(random.nextInt(3) == 0 ? 3 : 0, 10 + random.nextInt(200));
    TestMachine stalePeer = group.addMember();
    TestMachine phone = group.addMember();
    List<TestDisk> backups = new ArrayList<>();
    int cycleCount = 1 + random.nextInt(3);
    int staleCycle = random.nextInt(cycleCount + 1);
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      backups.add(phone.disk.copy());
      group.founder.removeDevice(phone);
      group.waitUntilQuiet();
      assertThat(phone.getStatus().state()).isEqualTo(JoinState.REMOVED);
      if (cycle == staleCycle) {
        stalePeer.powerOff();
      }
      group.founder.writeRows("cycle" + cycle + "-", random.nextInt(20), 20_000);
      phone.replica.join(group.founder.createInvitation());
      group.assertWithin(120_000, phone::isWritable);
      group.waitUntilQuiet();
    }
    phone.powerOff();

    // A stale peer knows a removal but not the admission after it.
    boolean hasStalePeer = staleCycle < cycleCount;
    List<TestMachine> currentPeers = new ArrayList<>(group.hosts);
    currentPeers.add(group.founder);
    if (hasStalePeer) {
      currentPeers.forEach(TestMachine::powerOff);
      stalePeer.start();
    }
    TestMachine restored = group.startRestored(phone, backups.get(random.nextInt(cycleCount)));
    restored.writeRow("before the catch-up");
    if (hasStalePeer) {
      group.scheduler.advanceTime(random.nextInt(20_000));
      currentPeers.forEach(TestMachine::start);
    }
    group.waitUntilQuiet();

    BooleanSupplier isWritableUnderNewKey =
        () ->
            restored.isWritable()
                && restored.replica.getId().equals(restored.restoredKey.identity.getId());
    assertThat(group.scheduler.runUntil(isWritableUnderNewKey, 60_000))
        .as(() -> "id=" + restored.replica.getId() + ", status=" + restored.getStatus())
        .isTrue();
    restored.writeRow("after the catch-up");
    group.assertConvergence(30_000, List.of(restored, group.founder, stalePeer));
    assertThat(group.founder.replica.getMembership().getRole(restored.replica.getId()))
        .isEqualTo(Role.WRITER);
  }
}
