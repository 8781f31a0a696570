package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SCHEMA;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.TIMEOUT;
import static app.dunhollow.db.TestDevices.queryColumn;
import static app.dunhollow.db.TestDevices.waitForTitles;
import static app.dunhollow.db.TestDevices.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.files.RestoreDetector;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberManagementTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void batchOfQueriesNeedsNeitherTheWriteLockNorAFinishedJoin() {
    Device founder = devices.openDevice("admin");
    Group admin = founder.createGroup("Queries", TestDevices.SCHEMA);
    SqlStatement count = SqlStatement.of("SELECT count(*) FROM chores");
    admin.runTransaction(
        transaction -> {
          transaction.execute(TestDevices.INSERT_CHORE, "Cook");
          assertThat(admin.executeBatch(null, List.of(count, count)).getResults())
              .map(result -> result.rows().get(0).getValue(0))
              .containsExactly(0L, 0L);
        });

    String invitation = admin.createInvitation().text();
    founder.close();
    Group joiner = devices.openDevice("joiner").joinGroup(invitation);
    SqlStatement constant = SqlStatement.of("SELECT 1");
    assertThat(joiner.executeBatch(null, List.of(constant, constant)).getResults()).hasSize(2);
  }

  @Test
  void rolesLimitWhatAMemberCanDo() throws Exception {
    Group founder = devices.foundGroup();
    Group member =
        devices.joinGroup(
            "member", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    assertThat(member.getStatus().state()).isEqualTo(GroupState.READ_ONLY);
    assertDenied(() -> member.execute(INSERT_CHORE, "Cook"));

    founder.changeRole(member.getStatus().memberId(), Role.WRITER);
    waitForState(member, GroupState.WRITABLE);
    assertDenied(() -> member.execute("DROP TABLE chores"));
    assertDenied(member::createInvitation);
    assertDenied(member::delete);
    member.execute(INSERT_CHORE, "Sweep");
    waitForTitles(founder, "Sweep");
    assertThat(member.getMembers())
        .extracting(Member::role)
        .containsExactly(Role.ADMIN, Role.WRITER);
  }

  @Test
  void defaultLinkInvitationAdmitsOneDeviceForAShortTime() throws Exception {
    Group phone = devices.foundGroup();
    IssuedInvitation link = phone.createInvitation(InvitationOptions.LINK_DEVICE);
    devices.joinGroup("laptop", link);

    Group surplus = devices.openDevice("surplus").joinGroup(link.text());

    assertThat(phone.getInvitations().get(0).expiresAt())
        .isBefore(Instant.now().plus(Duration.ofMinutes(16)));
    waitForState(surplus, GroupState.REJECTED);
    assertThat(surplus.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");
  }

  @Test
  void linkedDeviceBelongsToTheSameMember() throws Exception {
    Group phone = devices.joinGroup("phone", devices.foundGroup().createInvitation());
    Group laptop =
        devices.joinGroup("laptop", phone.createInvitation(InvitationOptions.LINK_DEVICE));
    assertThat(laptop.getStatus().memberId()).isEqualTo(phone.getStatus().memberId());

    assertThatThrownBy(
            () -> phone.createInvitation(InvitationOptions.LINK_DEVICE.withRole(Role.READER)))
        .isInstanceOf(InvalidRequestException.class);

    phone.removeDevice(laptop.getStatus().deviceId());
    waitForState(laptop, GroupState.REMOVED);
    assertThat(phone.getMembers().get(1).deviceIds()).containsExactly(phone.getStatus().deviceId());
  }

  @Test
  void rejectedJoinerLearnsTheReason() {
    Group founder = devices.foundGroup();
    IssuedInvitation singleUse = founder.createInvitation(InvitationOptions.DEFAULT.withMaxUses(1));
    IssuedInvitation revoked = founder.createInvitation();
    founder.revokeInvitation(revoked.id());
    devices.joinGroup("first", singleUse);

    Group second = devices.joinGroup("second", singleUse);
    assertThat(second.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");
    assertDenied(() -> second.execute(INSERT_CHORE, "Cook"));
    assertThat(devices.joinGroup("second", revoked).getStatus().lastError().code())
        .isEqualTo("INVITATION_REVOKED");
    assertThat(founder.getInvitations()).extracting(InvitationInfo::useCount).containsExactly(1, 0);
  }

  @Test
  void inviterRestoredFromABackupAdmitsNoSurplusDevice() {
    InvitationOptions singleUse = InvitationOptions.DEFAULT.withMaxUses(1);
    IssuedInvitation invitation = devices.foundGroup().createInvitation(singleUse);
    Directories.copyTree(devices.getDirectory("founder"), devices.getDirectory("backup"));
    assertThat(devices.joinGroup("first", invitation).getStatus().state())
        .isEqualTo(GroupState.WRITABLE);
    devices.getDevice("first").close();
    devices.getDevice("founder").close();

    Directories.copyTree(devices.getDirectory("backup"), devices.getDirectory("founder"));
    Group founder = devices.restartDevice("founder");

    assertThat(devices.joinGroup("second", invitation).getStatus().lastError().code())
        .isEqualTo("INVITATION_EXPIRED");
    assertThat(devices.joinGroup("second", founder.createInvitation(singleUse)).getStatus().state())
        .isEqualTo(GroupState.WRITABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatMissedARestoreReachesTheFoundersFixedPort(boolean otherGroupKeepsOldKey)
      throws Exception {
    Group original = devices.foundGroup();
    String groupId = original.getId();
    String invitation = original.createInvitation().text();
    if (otherGroupKeepsOldKey) {
      devices.getDevice("founder").createGroup("Other", SCHEMA);
    }
    String oldDeviceId = devices.getDevice("founder").getId();
    try (Device member = Device.builder(devices.getDirectory("member")).open()) {
      member.joinGroup(invitation).awaitWritable(TIMEOUT);
    }
    devices.getDevice("founder").close();
    RestoreDetector.recordLoss(devices.getDirectory("founder"));
    devices.openDevice("founder").getGroup(groupId).removeDevice(oldDeviceId);
    Group founder = devices.openDevice("founder").getGroup(groupId);
    founder.execute(INSERT_CHORE, "Cook");

    try (Device device = Device.builder(devices.getDirectory("member")).open()) {
      Group member = device.getGroups().get(0);
      member.execute(INSERT_CHORE, "Sweep");

      waitForTitles(member, "Cook", "Sweep");
      waitForTitles(founder, "Cook", "Sweep");
    }
  }

  @Test
  void removedMemberIsToldAndCanBeInvitedAgain() throws Exception {
    Group founder = devices.foundGroup();
    Group member = devices.joinGroup("member", founder.createInvitation());

    founder.removeMember(member.getStatus().memberId());
    founder.execute(INSERT_CHORE, "Cook");

    waitForState(member, GroupState.REMOVED);
    assertDenied(() -> member.execute(INSERT_CHORE, "Sweep"));
    assertThat(queryColumn(member, SELECT_TITLES)).isEmpty();
    devices.getDevice("member").joinGroup(founder.createInvitation().text());
    assertThat(member.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    assertThat(queryColumn(member, SELECT_TITLES)).containsExactly("Cook");
  }

  @Test
  void leavingOfflineStillDeliversEarlierWrites() throws Exception {
    Group member = devices.joinGroup("member", devices.foundGroup().createInvitation());
    devices.getDevice("founder").close();
    member.execute(INSERT_CHORE, "Cook");
    member.leave();

    Group founder = devices.restartDevice("founder");
    waitUntil(founder, () -> founder.getMembers().size() == 1);
    waitForTitles(founder, "Cook");
  }

  @Test
  void recoveryKeyOutranksTheFounder() throws Exception {
    RecoverableGroup created = devices.openDevice("founder").createRecoverableGroup("Home", SCHEMA);
    Group member = devices.joinGroup("member", created.group().createInvitation());

    member.recoverAdmin(created.recoveryKey());
    member.removeDevice(devices.getDevice("founder").getId());

    waitForState(created.group(), GroupState.REMOVED);
  }

  @Test
  void forgetDiscardsUnreplicatedWritesOnlyOnRequest() throws Exception {
    Group group = devices.foundGroup();
    group.execute(INSERT_CHORE, "Private title");
    assertThatThrownBy(() -> group.forget(false)).hasMessageContaining("discardUnreplicated");
    assertThat(queryColumn(group, SELECT_TITLES)).containsExactly("Private title");

    group.forget(true);

    assertThat(devices.getDirectory("founder").resolve("groups")).isEmptyDirectory();
    assertThatThrownBy(() -> devices.getDevice("founder").getGroup(group.getId()))
        .isInstanceOf(NotFoundException.class);
    assertThatThrownBy(() -> group.query(SELECT_TITLES))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void deletionThatIsForgottenAtOnceErasesTheRowsFromAMembersFiles() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Private title");
    Group member = devices.joinGroup("member", founder.createInvitation());
    assertThat(readGroupFiles("member")).contains("Private title");

    founder.delete();
    founder.forget(false);

    waitForState(member, GroupState.REMOVED);
    assertThat(readGroupFiles("member")).doesNotContain("Private title", "chores");
    assertThat(readGroupFiles("founder")).isEmpty();
  }

  @Test
  void syncAfterADepartureWaitsForTheUnsentWrites() {
    devices.joinGroup("member", devices.foundGroup().createInvitation());
    devices.getDevice("founder").close();
    Device device = devices.getDevice("member");
    device.getGroups().get(0).execute(INSERT_CHORE, "Sweep");
    device.getGroups().get(0).leave();

    assertThat(device.syncOnce(Duration.ofMillis(200))).isFalse();
    Group founder = devices.restartDevice("founder");

    assertThat(device.syncOnce(TestDevices.TIMEOUT)).isTrue();
    assertThat(queryColumn(founder, SELECT_TITLES)).containsExactly("Sweep");
  }

  @Test
  void unacknowledgedDeletionErasesTheResultsOfIdempotentBatches() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Private title");
    founder.executeBatch("key", List.of(new SqlStatement("SELECT title FROM chores", List.of())));
    devices.joinGroup("member", founder.createInvitation());
    devices.getDevice("member").close();
    assertThat(readGroupFiles("founder")).contains("Private title");

    founder.delete();

    waitForState(founder, GroupState.REMOVED);
    devices.getDevice("founder").close();
    assertThat(readGroupFiles("founder")).doesNotContain("Private title");
  }

  @Test
  void forcedForgetWithdrawsTheCopyFromAConnectedWriter() throws Exception {
    Group founder = devices.foundGroup();
    Group member = devices.joinGroup("member", founder.createInvitation());
    founder.execute(INSERT_CHORE, "Cook");
    assertThat(founder.awaitReplicated(TIMEOUT).replicated()).isTrue();
    assertThat(member.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();

    member.forget(true);

    assertThatThrownBy(() -> founder.forget(false)).hasMessageContaining("Only this device");
  }

  @Test
  void lastHolderCannotForgetAWriteThatAnOfflineMemberLacks() throws Exception {
    IssuedInvitation invitation = devices.foundGroup().createInvitation();
    Group author = devices.joinGroup("author", invitation);
    Group holder = devices.joinGroup("holder", invitation);
    assertThat(author.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();
    devices.getDevice("founder").close();
    author.execute(INSERT_CHORE, "Cook");
    assertThat(author.awaitReplicated(TIMEOUT).replicated()).isTrue();
    author.forget(true);
    TestDevices.waitUntil(holder, () -> holder.getStatus().connectedPeerCount() == 0);

    assertThatThrownBy(() -> holder.forget(false)).hasMessageContaining("last copy");

    waitForTitles(devices.restartDevice("founder"), "Cook");
  }

  @Test
  void forgottenGroupCanBeJoinedAgain() throws Exception {
    Group founder = devices.foundGroup();
    IssuedInvitation invitation = founder.createInvitation();
    Group member = devices.joinGroup("member", invitation);
    member.execute(INSERT_CHORE, "Cook");
    member.awaitReplicated(TIMEOUT);
    member.forget(false);

    devices.joinGroup("member", invitation).execute(INSERT_CHORE, "Sweep");

    waitForTitles(founder, "Cook", "Sweep");
  }

  @Test
  void deletionErasesTheRowsFromEveryMembersFiles() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Private title");
    Group member = devices.joinGroup("member", founder.createInvitation());
    assertThat(findFilesWithText("Private title")).isNotEmpty();

    founder.delete();

    for (Group group : List.of(founder, member)) {
      waitForState(group, GroupState.REMOVED);
      assertThat(group.getStatus().lastError().code()).isEqualTo("GROUP_DELETED");
      assertThat(group.getTableNames()).isEmpty();
    }
    devices.getDevice("founder").close();
    devices.getDevice("member").close();
    assertThat(findFilesWithText("Private title")).isEmpty();
  }

  @Test
  void deletionCannotBeForgottenBeforeItIsReplicated() {
    Group founder = devices.foundGroup();
    devices.joinGroup("member", founder.createInvitation());
    devices.getDevice("member").close();
    founder.delete();
    assertThatThrownBy(() -> founder.forget(false)).hasMessageContaining("discardUnreplicated");

    Group member = devices.restartDevice("member");
    assertThat(founder.awaitReplicated(TIMEOUT).replicated()).isTrue();
    founder.forget(false);
    assertThat(member.getTableNames()).isEmpty();
  }

  @Test
  void committedRequestIsADuplicateAfterADemotionAndARemoval() throws InterruptedException {
    Group admin = devices.openDevice("admin").createGroup("Retries", TestDevices.SCHEMA);
    Group author = devices.joinGroup("author", admin.createInvitation());
    String memberId = author.getStatus().memberId();
    List<SqlStatement> statements = List.of(SqlStatement.of(TestDevices.INSERT_CHORE, "Cook"));
    Commit first = author.executeBatch("key", statements);
    assertThat(first.whenReplicated()).succeedsWithin(TestDevices.TIMEOUT);

    for (GroupState state : List.of(GroupState.READ_ONLY, GroupState.REMOVED)) {
      if (state == GroupState.READ_ONLY) {
        admin.changeRole(memberId, Role.READER);
      } else {
        admin.removeMember(memberId);
      }
      TestDevices.waitUntil(author, () -> author.getStatus().state() == state);

      Commit repeated = author.executeBatch("key", statements);
      assertThat(repeated.isDuplicate()).isTrue();
      assertThat(repeated.getId()).isEqualTo(first.getId());
      assertThatThrownBy(() -> author.executeBatch("other key", statements))
          .isInstanceOf(PermissionDeniedException.class);
    }
  }

  private List<Path> findFilesWithText(String text) throws IOException {
    List<Path> matches = new ArrayList<>();
    for (String name : List.of("founder", "member")) {
      try (Stream<Path> files = Files.list(devices.getDirectory(name).resolve("groups"))) {
        for (Path file : files.toList()) {
          if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
            matches.add(file);
          }
        }
      }
    }
    return matches;
  }

  private static void waitForState(Group group, GroupState state) throws InterruptedException {
    waitUntil(group, () -> group.getStatus().state() == state);
  }

  private static void assertDenied(Runnable call) {
    assertThatThrownBy(call::run).isInstanceOf(PermissionDeniedException.class);
  }

  private String readGroupFiles(String deviceName) throws IOException {
    StringBuilder content = new StringBuilder();
    try (var files = Files.newDirectoryStream(devices.getDirectory(deviceName).resolve("groups"))) {
      for (Path file : files) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }

  @Test
  void purgeOfADemotedAdminLeavesTheRowsOfItsVoidDrop() throws InterruptedException {
    Group owner = devices.openDevice("owner").createGroup("Home", TestDevices.SCHEMA);
    owner.execute(TestDevices.INSERT_CHORE, "Kept");
    devices.joinGroup(
        "junior", owner.createInvitation(InvitationOptions.DEFAULT.withRole(Role.ADMIN)));
    owner.requireFeatureLevel(2);
    devices.getDevice("junior").getGroups().get(0).awaitCaughtUp(TestDevices.TIMEOUT);
    devices.getDevice("junior").close();
    owner.changeRole(owner.getMembers().get(1).id(), Role.WRITER);
    devices.getDevice("owner").close();
    Group junior = devices.restartDevice("junior");

    junior.execute("DROP TABLE chores");
    junior.purge();
    devices.restartDevice("owner");

    TestDevices.waitUntil(junior, () -> junior.getTableNames().contains("chores"));
    assertThat(TestDevices.queryColumn(junior, TestDevices.SELECT_TITLES)).containsExactly("Kept");
  }
}
