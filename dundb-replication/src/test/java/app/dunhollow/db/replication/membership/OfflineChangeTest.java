package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that an admin's device has acknowledged while it was offline. */
@ParameterizedClass
@ValueSource(ints = {0, 3})
class OfflineChangeTest {
  private final TestGroup group;
  private final TestMachine admin;
  private final String memberId;

  OfflineChangeTest(int hostCount) {
    group = new TestGroup(hostCount, 50);
    admin = group.addMember();
    memberId = admin.getStatus().memberId();
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.ADMIN));
    group.waitUntilQuiet();
    group.network.isolateMachine(admin.transport);
  }

  @Test
  void adminCommitConcurrentWithADemotionDoesNotBlockLaterWrites() {
    ByteString drop = ByteString.copyFromUtf8("drop");
    admin.disk.applyCommit(admin.identity.getId(), drop, true);
    admin.replica.appendCommit(drop, true);
    admin.writeRow("later");
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.WRITER));

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "drop", "later");
    assertThatThrownBy(() -> admin.replica.appendCommit(drop, true))
        .isInstanceOf(PermissionDeniedException.class);
  }

  @Test
  void departureIsUnsentUntilAPeerHasIt() {
    assertUnsentUntilHeal(MembershipEditor::createLeave);
  }

  @Test
  void deletionIsUnsentUntilAPeerHasIt() {
    assertUnsentUntilHeal(MembershipEditor::createDeletion);
  }

  private void assertUnsentUntilHeal(Function<MembershipEditor, ByteString> edit) {
    admin.applyEdit(edit);
    CompletableFuture<Void> sent = admin.replica.whenRevocationsSent();
    group.waitUntilQuiet();
    assertThat(sent).isNotDone();

    group.network.healAllLinks();

    group.assertWithin(10_000, sent::isDone);
    admin.powerOff();
    group.assertWithin(
        10_000,
        () ->
            group.founder.replica.getMembership().isDeleted()
                || group.founder.replica.getMembership().isRemoved(admin.identity.getId()));
  }
}
