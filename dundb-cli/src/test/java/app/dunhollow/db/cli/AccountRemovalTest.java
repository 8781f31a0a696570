package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.FleetIssuer;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.InvitationInfo;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.RecoverableGroup;
import app.dunhollow.db.Role;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.internal.files.DeviceKeys;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.fleet.FleetFiles;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a removed member, a replaced key and the thief of a device cannot do. */
class AccountRemovalTest extends AccountFleet {
  @Test
  void accountIsNotSyncedWhileItsRemovedDeviceIsAnotherMemberOfAGroup() {
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    Device phone = openDevice("phone");
    Device tablet = openDevice("tablet");
    joinGroup(phone, club, Role.WRITER);
    joinGroup(tablet, club, Role.WRITER);
    phone.getAccount().create();
    tablet.getAccount().link(phone.getAccount().createLinkCode());
    awaitSynced(tablet);
    String tabletId = tablet.getId();
    tablet.close();
    awaitSynced(phone);

    phone.getAccount().removeDevice(tabletId);
    AccountStatus status = phone.getAccount().awaitSynced(Duration.ofSeconds(5));

    assertThat(listDeviceIds(club)).contains(tabletId);
    assertThat(status.synced()).isFalse();
    assertThat(status.pendingGroupIds()).containsExactly(club.getId());

    club.removeDevice(tabletId);

    awaitSynced(phone);
    assertThat(phone.getAccount().getStatus().lastError()).isNull();
  }

  @Test
  void removedMembersKeyGetsNothing() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    String memberId = joinGroup(phone, club, Role.ADMIN).getStatus().memberId();
    awaitSynced(phone);
    phone.close();
    club.awaitCaughtUp(TIMEOUT);
    club.removeMember(memberId);
    writeNote(club, "secret");

    GroupStatus status = restoreDevice("restored", key).getGroup(club.getId()).getStatus();

    assertThat(status.state()).isEqualTo(GroupState.REJECTED);
    assertThat(status.bytesReceived()).isZero();
    assertThat(status.lastError().message()).contains("new invitation");
    assertThat(listDeviceIds(club)).hasSize(1);
  }

  @Test
  void replacedKeyGetsNothingAndTheNewOneEverything() {
    Device phone = openDevice("phone");
    String oldKey = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Device laptop = linkDevice("laptop", phone);
    phone.close();
    writeNote(laptop.createGroup("Forgotten", SCHEMA), "first");
    laptop.getGroups().stream()
        .filter(group -> group.getName().equals("Forgotten"))
        .forEach(group -> group.forget(true));

    String newKey = laptop.getAccount().replaceKey(oldKey);
    awaitSynced(laptop);
    laptop.close();

    Device thief = openDevice("thief");
    thief.getAccount().restore(oldKey);
    assertThat(thief.getAccount().awaitSynced(TIMEOUT).state()).isEqualTo(AccountState.REJECTED);
    assertThat(thief.getGroups()).isEmpty();
    assertThat(restoreDevice("restored", newKey).getGroups())
        .hasSize(2)
        .allMatch(group -> readNotes(group).equals(List.of("first")));
  }

  @Test
  void oneCallRemovesTheLostPhoneAndItsLinksEverywhereAndItErasesItsCopy() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    Group joined = joinGroup(phone, club, Role.WRITER);
    Device accomplice = openDevice("accomplice");
    accomplice
        .joinGroup(joined.createInvitation(InvitationOptions.LINK_DEVICE).text())
        .awaitWritable(TIMEOUT);
    String accompliceKey = accomplice.getAccount().create();
    awaitSynced(accomplice);
    writeNote(home, "first");
    awaitSynced(phone);
    String phoneId = phone.getId();
    phone.close();
    Device restored = restoreDevice("restored", key);
    assertThat(restored.getAccount().getStatus().deviceIds()).contains(phoneId, accomplice.getId());

    assertThat(restored.getAccount().removeDevice(phoneId))
        .containsExactlyInAnyOrder(phoneId, accomplice.getId());

    assertThat(awaitSynced(restored).deviceIds()).containsExactly(restored.getId());
    for (Group group : restored.getGroups()) {
      assertThat(listDeviceIds(group)).doesNotContain(phoneId, accomplice.getId());
      writeNote(group, "second");
    }
    restored.close();
    Device found = openDevice("phone");
    waitUntil(() -> found.getGroups().isEmpty());
    assertThat(found.getAccount().getStatus().state()).isEqualTo(AccountState.REMOVED);
    waitUntil(() -> directory.resolve("phone/groups").toFile().list().length == 0);
    assertThat(restoreDevice("returning", accompliceKey).getGroups())
        .allMatch(group -> group.getStatus().state() == GroupState.REJECTED);
    assertThat(restoreDevice("third", key).getGroups())
        .hasSize(2)
        .allMatch(group -> readNotes(group).contains("second"));

    found.getAccount().restore(key);
    awaitSynced(found);
    assertThat(found.getGroups()).hasSize(2).allMatch(group -> readNotes(group).contains("second"));
  }

  @Test
  void copyOfARemovedPhonesDiskNeitherReadsNorReturns() throws Exception {
    Device first = openDevice("first");
    String key = first.getAccount().create();
    writeNote(first.createGroup("Home", SCHEMA), "first");
    first.close();
    Device phone = restoreDevice("phone", key);
    String phoneId = phone.getId();
    phone.close();
    copyDirectory(directory.resolve("phone"), directory.resolve("copy"));
    Device restored = restoreDevice("restored", key);
    restored.getAccount().removeDevice(phoneId);
    Group home = restored.getGroups().get(0);
    writeNote(home, "second");

    Device copy = openDevice("copy");
    waitUntil(() -> copy.getAccount().getStatus().state() == AccountState.REMOVED);
    waitUntil(
        () ->
            copy.getGroups().stream()
                .allMatch(group -> group.getStatus().state() == GroupState.REMOVED));

    assertThatThrownBy(copy.getAccount()::createLinkCode)
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> copy.getAccount().removeDevice(restored.getId()))
        .isInstanceOf(PermissionDeniedException.class);
    awaitSynced(restored);
    assertThat(listDeviceIds(home)).hasSize(2).doesNotContain(phoneId, copy.getId());
  }

  @Test
  void noFileOfADeviceHasTheAccountKeyAfterARestoreOrAReplacement() throws IOException {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    assertThat(findFilesWithKey("phone", key)).isEmpty();
    try (ServerSocket silentProxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Device offline =
            openDevice(
                "restored",
                builder -> builder.proxy("socks5://127.0.0.1:" + silentProxy.getLocalPort()))) {
      offline.getAccount().restore(key);
    }
    assertThat(findFilesWithKey("restored", key)).isNotEmpty();

    Device restored = openDevice("restored");
    awaitSynced(restored);
    assertThat(findFilesWithKey("restored", key)).isEmpty();
    String newKey = restored.getAccount().replaceKey(key);
    assertThat(findFilesWithKey("restored", newKey)).isEmpty();
  }

  @Test
  void proofOfAPendingRestoreEndsWithItsDevicesRemoval() throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Device friend = openDevice("friend", builder -> builder.listen("127.0.0.1:0"));
    String address = friend.getAddresses().get(0);
    String groupId = joinGroup(phone, friend.createGroup("Club", SCHEMA), Role.WRITER).getId();
    awaitSynced(phone);
    friend.close();
    Device stolen = openDevice("stolen");
    stolen.getAccount().restore(key);
    waitUntil(() -> listGroupIds(stolen).contains(groupId));
    String stolenId = stolen.getId();
    waitUntil(
        () ->
            phone.getAccount().awaitSynced(Duration.ofMillis(200)).deviceIds().contains(stolenId));
    stolen.close();
    // Modified software would keep the pending join, but not ask the directory.
    Files.delete(directory.resolve("stolen/account"));

    phone.getAccount().restore(key);
    phone.getAccount().removeDevice(stolenId);
    openDevice("friend", builder -> builder.listen(address));
    awaitSynced(phone);
    phone.close();

    assertThat(openDevice("stolen").getGroup(groupId).awaitWritable(TIMEOUT).state())
        .isEqualTo(GroupState.REJECTED);
    assertThat(restoreDevice("restored", key).getGroup(groupId).getStatus().state())
        .isEqualTo(GroupState.WRITABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removalOfACopyAlsoEndsTheOriginalsKeyThatItHolds(boolean removedByOriginal)
      throws Exception {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    joinGroup(phone, club, Role.WRITER);
    Device laptop = linkDevice("laptop", phone);
    String sharedId = phone.getId();
    phone.close();
    copyDirectory(directory.resolve("phone"), directory.resolve("copy"));
    Device copy = openDevice("copy");
    waitUntil(
        () ->
            copy.getGroups().stream()
                .noneMatch(group -> group.getStatus().deviceId().equals(sharedId)));
    awaitSynced(copy);
    String copyId = copy.getId();
    copy.close();
    Device remover = removedByOriginal ? openDevice("phone") : laptop;
    awaitSynced(remover);

    assertThat(remover.getAccount().removeDevice(copyId)).contains(copyId);

    assertThat(awaitSynced(remover).deviceIds())
        .contains(remover.getId(), laptop.getId())
        .doesNotContain(sharedId, copyId);
    for (Group group : remover.getGroups()) {
      writeNote(group, "second");
      assertThat(listDeviceIds(group)).doesNotContain(sharedId, copyId);
    }
    assertThat(readNotes(club)).containsExactly("second");
    closeDevices();
    assertThat(openDevice(removedByOriginal ? "phone" : "laptop").syncOnce(TIMEOUT)).isTrue();
    closeDevices();
    assertThat(restoreDevice("restored", key).getGroups())
        .hasSize(2)
        .allMatch(group -> readNotes(group).contains("second"));
  }

  @Test
  void noFileOfARunningDeviceKeepsAGroupsRecoveryKey() throws Exception {
    RecoverableGroup created = openDevice("phone").createRecoverableGroup("Home", SCHEMA);
    writeNote(created.group(), "first");

    assertThat(
            openDevice("recovered").joinGroup(created.recoveryKey()).awaitWritable(TIMEOUT).state())
        .isEqualTo(GroupState.WRITABLE);

    waitUntil(() -> findFilesWithInvitation("recovered", created.recoveryKey()).isEmpty());
  }

  @Test
  void groupThatOnlyTheRemovedPhoneHasIsPendingUntilARestore() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Device laptop = linkDevice("laptop", phone);
    Group home = laptop.getGroups().get(0);
    home.forget(true);
    phone.close();

    laptop.getAccount().removeDevice(phone.getId());

    AccountStatus status = laptop.getAccount().awaitSynced(TIMEOUT);
    assertThat(status.synced()).isFalse();
    assertThat(status.pendingGroupIds()).containsExactly(home.getId());
    assertThat(status.lastError().code()).isEqualTo(AccountStatus.KEY_REQUIRED);
    assertThat(laptop.syncOnce(TIMEOUT)).isTrue();
    laptop.getAccount().restore(key);
    awaitSynced(laptop);
    assertThat(listDeviceIds(laptop.getGroup(home.getId()))).containsExactly(laptop.getId());
  }

  @Test
  void removedDeviceKeepsTheLastCopyOfAnotherMembersWrite() throws Exception {
    UnaryOperator<DeviceBuilder> listen = builder -> builder.listen("127.0.0.1:0");
    Device phone = openDevice("phone", listen);
    String address = phone.getAddresses().get(0);
    phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    Device friend = openDevice("friend", listen);
    Group shared = joinGroup(friend, home, Role.WRITER);
    Device laptop = openDevice("laptop", listen);
    laptop.getAccount().link(phone.getAccount().createLinkCode());
    awaitSynced(laptop);
    shared.awaitCaughtUp(TIMEOUT);
    phone.close();
    writeNote(shared, "last copy");
    closeDevices();
    openDevice("phone", builder -> builder.listen(address))
        .getAccount()
        .removeDevice(laptop.getId());

    Device removed = openDevice("laptop", listen);
    waitUntil(() -> removed.getAccount().getStatus().state() == AccountState.REMOVED);
    waitUntil(
        () ->
            removed.getGroups().stream()
                .allMatch(group -> group.getStatus().state() == GroupState.REMOVED));
    removed.getAccount().awaitSynced(TIMEOUT);

    assertThat(readNotes(removed.getGroup(home.getId()))).containsExactly("last copy");
  }

  @Test
  void removedDeviceWithoutHostsKeepsItsCopyOfAnAttachment() throws Exception {
    UnaryOperator<DeviceBuilder> listen = builder -> builder.listen("127.0.0.1:0");
    Device phone = openDevice("phone", listen);
    phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    Group crew = phone.createGroup("Crew", SCHEMA);
    Device laptop = openDevice("laptop", listen);
    laptop.getAccount().link(phone.getAccount().createLinkCode());
    awaitSynced(laptop);
    waitUntil(() -> Objects.equals(home.getStatus().featureLevel(), 2));
    writeNote(home, home.getAttachments().addAttachment(new ByteArrayInputStream(new byte[10])));
    writeNote(crew, "no attachment");
    // The laptop learns that another member has the rows of both groups.
    Device friend = openDevice("friend", listen);
    for (Group group : List.of(home, crew)) {
      writeNote(joinGroup(friend, group, Role.WRITER), "of the friend");
      Group copy = laptop.getGroup(group.getId());
      waitUntil(() -> copy.getPeers().size() == 2 && readNotes(copy).size() == 2);
    }

    phone.getAccount().removeDevice(laptop.getId());

    waitUntil(
        () ->
            laptop.getGroups().size() < 2
                && laptop.getGroups().stream()
                    .allMatch(group -> group.getStatus().state() == GroupState.REMOVED));
    laptop.getAccount().awaitSynced(TIMEOUT);
    assertThat(listGroupIds(laptop)).containsExactly(home.getId());
  }

  @Test
  void ofTwoConcurrentReplacementsOnlyTheOneInEffectReturnsAKey() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Device laptop = linkDevice("laptop", phone);

    List<String> newKeys =
        Tasks.mapInParallel(
            2,
            index -> {
              try {
                return (index == 0 ? phone : laptop).getAccount().replaceKey(key);
              } catch (PermissionDeniedException | InvalidRequestException e) {
                return "";
              }
            });

    assertThat(newKeys).containsOnlyOnce("");
    awaitSynced(phone);
    awaitSynced(laptop);
    assertThat(restoreDevice("restored", String.join("", newKeys)).getGroups()).hasSize(1);
  }

  @Test
  void groupThatAReplacementHasNotReachedIsRestoredWithBothKeys() throws Exception {
    Device phone = openDevice("phone");
    String oldKey = phone.getAccount().create();
    Device friend = openDevice("friend", builder -> builder.listen("127.0.0.1:0"));
    String address = friend.getAddresses().get(0);
    String groupId = joinGroup(phone, friend.createGroup("Club", SCHEMA), Role.WRITER).getId();
    awaitSynced(phone);
    closeDevices();
    Device second = openDevice("second");
    second.getAccount().restore(oldKey);
    waitUntil(() -> listGroupIds(second).contains(groupId));
    String newKey = second.getAccount().replaceKey(oldKey);
    second.close();
    openDevice("friend", builder -> builder.listen(address));

    Device third = openDevice("third");
    third.getAccount().restore(newKey);
    assertThat(third.getAccount().awaitSynced(TIMEOUT).lastError().message())
        .contains("previous key");
    third.getAccount().restore(oldKey);

    waitUntil(() -> listGroupIds(third).contains(groupId));
    awaitSynced(third);
    third.close();
    assertThat(restoreDevice("fourth", newKey).getGroup(groupId).getStatus().state())
        .isEqualTo(GroupState.WRITABLE);
  }

  @Test
  void stolenPhoneCannotRemoveALaterRestore() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    writeNote(phone.createGroup("Home", SCHEMA), "first");
    Device restored = restoreDevice("restored", key);

    assertThatThrownBy(() -> phone.getAccount().removeDevice(restored.getId()))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining("restore the account with its key");
  }

  @Test
  void removedDeviceKeepsAGroupWithItsUnsentWrite() throws Exception {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    writeNote(phone.createGroup("Crew", SCHEMA), "first");
    Device laptop = linkDevice("laptop", phone);
    String laptopId = laptop.getId();
    laptop.close();
    try (ServerSocket silentProxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Device offline =
            openDevice(
                "laptop",
                builder -> builder.proxy("socks5://127.0.0.1:" + silentProxy.getLocalPort()))) {
      offline.getGroup(home.getId()).execute("INSERT INTO notes VALUES ('unsent')");
    }
    phone.getAccount().removeDevice(laptopId);
    awaitSynced(phone);

    Device removed = openDevice("laptop");
    waitUntil(
        () ->
            removed.getGroups().size() == 1
                && removed.getGroup(home.getId()).getStatus().state() == GroupState.REMOVED);
    removed.getAccount().awaitSynced(TIMEOUT);

    assertThat(readNotes(removed.getGroup(home.getId()))).containsExactly("unsent");
  }

  @Test
  void removedDeviceKeepsAGroupWithItsUnsentAttachment() throws Exception {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    writeNote(phone.createGroup("Crew", SCHEMA), "first");
    // The quota admits the row, but not its attachment.
    home.changeFleet(
        new FleetIssuer(FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode())
            .authorizeGroup(home.getId(), 500_000));
    Device laptop = linkDevice("laptop", phone);
    Group removed = laptop.getGroup(home.getId());
    waitUntil(() -> Objects.equals(removed.getStatus().featureLevel(), 2));
    String reference =
        removed.getAttachments().addAttachment(new ByteArrayInputStream(new byte[600_000]));
    removed.execute("INSERT INTO notes VALUES (?)", reference);
    waitUntil(() -> readNotes(home).contains(reference));

    phone.getAccount().removeDevice(laptop.getId());
    waitUntil(() -> laptop.getGroups().size() < 2);
    laptop.getAccount().awaitSynced(TIMEOUT);

    assertThat(listGroupIds(laptop)).containsExactly(home.getId());
    waitUntil(() -> removed.getStatus().state() == GroupState.REMOVED);
    laptop.close();
    Device restarted = openDevice("laptop");
    restarted.getAccount().awaitSynced(TIMEOUT);
    try (InputStream content =
        restarted.getGroup(home.getId()).getAttachments().openAttachment(reference)) {
      assertThat(content.readAllBytes()).hasSize(600_000);
    }
  }

  @Test
  void linkCodeThatARemovedDeviceHasReadIsRevoked() {
    Device phone = openDevice("phone");
    phone.getAccount().create();
    Group club = joinGroup(phone, openDevice("friend").createGroup("Club", SCHEMA), Role.WRITER);
    Device laptop = linkDevice("laptop", phone);
    phone.getAccount().createLinkCode();

    phone.getAccount().removeDevice(laptop.getId());

    assertThat(club.getInvitations())
        .filteredOn(InvitationInfo::linkDevice)
        .isNotEmpty()
        .allMatch(link -> link.revoked() || link.useCount() == 1);
  }

  private List<Path> findFilesWithKey(String name, String accountKey) {
    return findFilesWithInvitation(
        name, AccountInvitations.TextKind.ACCOUNT_KEY.parse(accountKey).encode());
  }

  /**
   * Tries the device's storage keys at every offset of every file, free pages and WALs included.
   */
  private List<Path> findFilesWithInvitation(String name, String text) {
    Path dataDirectory = directory.resolve(name);
    ByteString seed = DeviceKeys.loadIdentity(dataDirectory, null, new SecureRandom()).getSeed();
    ByteString plaintext = ByteString.copyFromUtf8(text);
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(each -> !each.startsWith(dataDirectory.resolve("native")))
              .toList()) {
        byte[] content = Files.readAllBytes(file);
        if (new String(content, StandardCharsets.ISO_8859_1).contains(text.substring(8, 80))
            || Stream.of("dundb/stored-invitation", "dundb/stored-account-key")
                .anyMatch(
                    domain ->
                        containsCiphertext(content, Hashes.computeHash(domain, seed), plaintext))) {
          matches.add(file.getFileName());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return matches;
  }

  /** Compares the part of AES-GCM's key stream that covers the secret, so a fragment counts too. */
  private static boolean containsCiphertext(byte[] content, ByteString key, ByteString plaintext) {
    int nonceLength = 12;
    int blockLength = 16;
    int blockOffset = 48;
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key.toByteArray(), "AES"));
      for (int offset = 0;
          offset + nonceLength + blockOffset + blockLength <= content.length;
          offset++) {
        byte[] stream =
            cipher.doFinal(
                ByteBuffer.allocate(blockLength)
                    .put(content, offset, nonceLength)
                    .putInt(2 + blockOffset / blockLength)
                    .array());
        int index = 0;
        while (index < blockLength
            && (content[offset + nonceLength + blockOffset + index] ^ stream[index])
                == plaintext.byteAt(blockOffset + index)) {
          index++;
        }
        if (index == blockLength) {
          return true;
        }
      }
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
