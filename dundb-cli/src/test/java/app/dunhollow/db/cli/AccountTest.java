package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Account;
import app.dunhollow.db.AccountState;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.Member;
import app.dunhollow.db.Role;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the owner of an account can do. */
class AccountTest extends AccountFleet {
  @Test
  void keyRestoresEveryGroupWithItsMemberAndRoleWhileNobodyIsOnline() {
    Device phone = openDevice("phone");
    Device friend = openDevice("friend");
    Device stranger = openDevice("stranger");
    writeNote(phone.createGroup("Before the account", SCHEMA), "first");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("After the account", SCHEMA), "first");
    for (Role role : Role.values()) {
      Group shared = friend.createGroup(role.name(), SCHEMA);
      joinGroup(phone, shared, role);
      shared.removeMember(joinGroup(stranger, shared, Role.WRITER).getStatus().memberId());
    }
    assertThat(awaitSynced(phone).uncoveredGroupIds()).isEmpty();
    List<String> expected = describeGroups(phone);
    phone.close();
    for (Group shared : friend.getGroups()) {
      shared.awaitCaughtUp(TIMEOUT);
      shared.rotateKey();
      writeNote(shared, "first");
    }
    friend.close();

    Device restored = restoreDevice("restored", key);

    assertThat(describeGroups(restored)).hasSize(5).isEqualTo(expected);
    for (Group group : restored.getGroups()) {
      assertThat(readNotes(group)).containsExactly("first");
      if (group.getStatus().state() == GroupState.WRITABLE) {
        writeNote(group, "second");
      }
    }
  }

  @Test
  void replicatedGroupIsRestoredWithoutAWaitForTheAccount() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    phone.close();

    assertThat(readNotes(restoreDevice("restored", key).getGroups().get(0)))
        .containsExactly("first");
  }

  @Test
  void codeLinksAllGroupsAfterItsAuthorHasGoneOffline() {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    joinGroup(phone, openDevice("friend").createGroup("Club", SCHEMA), Role.READER);
    awaitSynced(phone);
    String code = phone.getAccount().createLinkCode();
    List<String> expected = describeGroups(phone);
    phone.close();

    Device laptop = openDevice("laptop", builder -> builder);
    laptop.getAccount().link(code);
    awaitSynced(laptop);

    assertThat(describeGroups(laptop)).isEqualTo(expected);
    Device third = openDevice("third");
    third.getAccount().link(code);
    assertThat(third.getAccount().awaitSynced(TIMEOUT).state()).isEqualTo(AccountState.REJECTED);
    assertThat(third.getGroups()).isEmpty();
  }

  @Test
  void laterGroupReachesALinkedDeviceThatWasOfflineDuringARemoval() throws Exception {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    Device laptop = linkDevice("laptop", phone);
    String laptopId = laptop.getId();
    laptop.close();
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    joinGroup(phone, club, Role.WRITER);
    awaitSynced(phone);
    List<String> expected = describeGroups(phone);
    phone.close();
    club.removeMember(joinGroup(openDevice("stranger"), club, Role.WRITER).getStatus().memberId());
    writeNote(club, "after the removal");

    laptop = openDevice("laptop");
    awaitSynced(laptop);

    assertThat(describeGroups(laptop)).isEqualTo(expected);
    assertThat(readNotes(laptop.getGroups().get(0))).containsExactly("after the removal");
    assertThat(listDeviceIds(club)).contains(laptopId);
    assertThat(club.getMembers()).allMatch(member -> member.unconfirmedDeviceIds().isEmpty());
  }

  @Test
  void forgottenGroupReturnsOnlyWithARestore() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Device laptop = linkDevice("laptop", phone);
    laptop.getGroups().get(0).forget(true);
    laptop.close();

    laptop = openDevice("laptop");
    awaitSynced(laptop);
    assertThat(laptop.getGroups()).isEmpty();
    laptop.getAccount().restore(key);
    awaitSynced(laptop);
    assertThat(readNotes(laptop.getGroups().get(0))).containsExactly("first");
  }

  @Test
  void restoreSurvivesARestartAtAnyStep() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    for (int index = 0; index < 4; index++) {
      writeNote(phone.createGroup("Group " + index, SCHEMA), "first");
    }
    phone.close();

    for (int groupCount = 0; groupCount <= 4; groupCount++) {
      Device interrupted = openDevice("restored-" + groupCount);
      interrupted.getAccount().restore(key);
      int expectedCount = groupCount;
      waitUntil(() -> interrupted.getGroups().size() >= expectedCount);
      interrupted.close();
      Device resumed = openDevice("restored-" + groupCount);
      awaitSynced(resumed);
      assertThat(resumed.getGroups())
          .hasSize(4)
          .allMatch(group -> readNotes(group).equals(List.of("first")));
      resumed.close();
    }
  }

  @Test
  void groupWithoutHostsIsRestoredByAnotherMembersDevice() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Group club =
        openDevice("friend", builder -> builder.listen("127.0.0.1:0")).createGroup("Club", SCHEMA);
    writeNote(joinGroup(phone, club, Role.WRITER), "first");
    awaitSynced(phone);
    List<String> expected = describeGroups(phone);
    phone.close();

    Device restored = restoreDevice("restored", key);

    assertThat(describeGroups(restored)).isEqualTo(expected);
    assertThat(readNotes(restored.getGroups().get(0))).containsExactly("first");
  }

  @Test
  void groupAtLevelOneIsLinkedAndIsCoveredOnceItRises() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Device friend =
        openDevice(
            "friend",
            builder ->
                builder
                    .maxFeatureLevel(1)
                    .fleetCredential(
                        FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode()));
    String groupId = joinGroup(phone, friend.createGroup("Club", SCHEMA), Role.WRITER).getId();
    assertThat(awaitSynced(phone).uncoveredGroupIds()).containsExactly(groupId);
    assertThat(listGroupIds(linkDevice("laptop", phone))).containsExactly(groupId);

    friend.close();
    openDevice("friend");
    waitUntil(() -> phone.getAccount().getStatus().uncoveredGroupIds().isEmpty());
    awaitSynced(phone);
    phone.close();

    assertThat(listGroupIds(restoreDevice("restored", key))).containsExactly(groupId);
  }

  @Test
  void readerAwaitsADueLevelRaiseUntilATimeout() throws Exception {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    String credential = FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode();
    Device writer =
        openDevice("writer", builder -> builder.maxFeatureLevel(1).fleetCredential(credential));
    Device reader = openDevice("reader", builder -> builder.maxFeatureLevel(1));
    Group club = writer.createGroup("Club", SCHEMA);
    joinGroup(reader, club, Role.READER);
    Group group = joinGroup(phone, club, Role.READER);
    writer.close();
    writer = openDevice("writer");
    waitUntil(() -> group.getStatus().outdatedDeviceIds().size() == 1);
    writer.close();
    awaitSynced(phone);

    reader.close();
    openDevice("reader");
    waitUntil(() -> group.getStatus().outdatedDeviceIds().isEmpty());

    assertThat(phone.getAccount().awaitSynced(Duration.ofSeconds(1)).synced()).isFalse();
    assertThat(awaitSynced(phone).uncoveredGroupIds()).containsExactly(group.getId());
    openDevice("writer");
    waitUntil(() -> phone.getAccount().getStatus().uncoveredGroupIds().isEmpty());
  }

  @Test
  void restoreAndLinkWorkAfterTheHostsHaveErasedTheLog() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    writeNote(club, "deleted");
    club.execute("DELETE FROM notes");
    writeNote(joinGroup(phone, club, Role.WRITER), "first");
    awaitSynced(phone);
    club.awaitCaughtUp(TIMEOUT);
    club.rotateKey();
    Instant purgeTime = Instant.now();
    club.purge();
    waitUntil(
        () ->
            Optional.ofNullable(club.getStorage().erasedBefore())
                .filter(time -> !time.isBefore(purgeTime))
                .isPresent());
    writeNote(club, "second");

    assertThat(readNotes(linkDevice("laptop", phone).getGroup(club.getId())))
        .containsExactly("first", "second");
    closeDevices();
    assertThat(readNotes(restoreDevice("restored", key).getGroup(club.getId())))
        .containsExactly("first", "second");
  }

  @Test
  void restoredBackupKeepsItsAccountAndRemovesItsFormerId() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    String formerId = phone.getId();
    phone.close();
    copyDirectory(directory.resolve("phone"), directory.resolve("backup"));

    Device backup = openDevice("backup");
    waitUntil(() -> backup.getAccount().getStatus().deviceIds().size() == 2);
    awaitSynced(backup);
    backup.getAccount().removeDevice(formerId);

    assertThat(awaitSynced(backup).deviceIds())
        .containsExactly(backup.getId())
        .doesNotContain(formerId);
    backup.close();
    assertThat(readNotes(restoreDevice("restored", key).getGroups().get(0)))
        .containsExactly("first");
  }

  @Test
  void soleDeviceLearnsOfARestoreFromItsGroups() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    phone.close();
    Device restarted = openDevice("phone");
    assertThat(restarted.syncOnce(TIMEOUT)).isTrue();

    Device restored = openDevice("restored");
    restored.getAccount().restore(key);
    awaitSynced(restored);
    String groupId = restored.createGroup("Crew", SCHEMA).getId();

    waitUntil(() -> listGroupIds(restarted).contains(groupId));
  }

  @Test
  void invalidCallsChangeNothing() {
    Device phone = openDevice("phone");
    Account account = phone.getAccount();
    assertThatThrownBy(account::createLinkCode).isInstanceOf(NotFoundException.class);
    String key = account.create();
    String otherKey = openDevice("other").getAccount().create();
    String invitation = phone.createGroup("Home", SCHEMA).createInvitation().text();

    assertThatThrownBy(account::create).hasMessageContaining("already has an account");
    assertThatThrownBy(() -> account.restore(otherKey))
        .hasMessageContaining("already has an account");
    assertThatThrownBy(() -> account.replaceKey(otherKey))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> account.restore(invitation))
        .hasMessageContaining("not an account key");
    assertThatThrownBy(() -> account.link(key)).hasMessageContaining("not a link code");
    assertThatThrownBy(() -> phone.joinGroup(key)).hasMessageContaining("not an invitation");
    assertThatThrownBy(() -> account.removeDevice("unknown")).isInstanceOf(NotFoundException.class);
    assertThatThrownBy(() -> account.removeDevice(phone.getId()))
        .hasMessageContaining("is this device");
    assertThatThrownBy(openDevice("unreachable", builder -> builder).getAccount()::create)
        .hasMessageContaining("neither a fleet nor an address");
    assertThat(awaitSynced(phone).deviceIds()).containsExactly(phone.getId());
    assertThat(phone.getGroups()).hasSize(1);
  }

  @Test
  void detachedDeviceKeepsItsGroupsAndCanStartAnotherAccount() {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");

    phone.getAccount().detach();
    assertThat(phone.getAccount().getStatus().state()).isEqualTo(AccountState.NONE);
    String key = phone.getAccount().create();
    awaitSynced(phone);

    assertThat(listGroupIds(restoreDevice("restored", key)))
        .hasSize(1)
        .isEqualTo(listGroupIds(phone));
  }

  @Test
  void firstHostedGroupOfTheCommandLineStartsAnAccount() {
    String phone = directory.resolve("phone").toString();
    CommandResult created =
        CommandResult.runCommand(
            "create",
            "-d",
            phone,
            "--fleet",
            fleet.getClientFile(),
            "--replication-timeout=60",
            "Home");
    String groupId = created.requireSuccess();
    String restored = directory.resolve("restored").toString();

    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(created.errors().getBytes(StandardCharsets.UTF_8)));
    try {
      assertThat(CommandResult.runCommand("account", "restore", "-d", restored).requireSuccess())
          .contains("State: ACTIVE");
    } finally {
      System.setIn(standardInput);
    }

    assertThat(CommandResult.runCommand("status", "-d", restored).requireSuccess())
        .contains(groupId, "WRITABLE");
    assertThat(
            CommandResult.runCommand(
                    "create", "-d", phone, "--fleet", fleet.getClientFile(), "Crew")
                .errors())
        .doesNotContain("dundbaccount");
  }

  private static List<String> describeGroups(Device device) {
    return device.getGroups().stream()
        .map(
            group -> {
              String memberId = group.getStatus().memberId();
              return group.getId()
                  + " "
                  + memberId
                  + " "
                  + group.getMembers().stream()
                      .filter(member -> member.id().equals(memberId))
                      .map(Member::role)
                      .toList();
            })
        .toList();
  }
}
