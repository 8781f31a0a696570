package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.TIMEOUT;
import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.readAll;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.AttachmentStatus;
import app.dunhollow.db.Attachments;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HostedAttachmentsTest {
  private static final byte[] PHOTO = createContent(700_000);

  @TempDir Path directory;
  private LocalFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new LocalFleet(directory, null);
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void joinerGetsOnlyTheRangesThatItReads() throws Exception {
    Group founder = fleet.foundGroup();
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntilReplicated(founder);
    assertThat(fleet.countHostCopies()).isGreaterThanOrEqualTo(2);
    Group joiner = fleet.joinGroup("joiner", founder, builder -> builder);
    fleet.closeDevice("founder");
    assertThat(joiner.getAttachments().getStatus(reference))
        .isEqualTo(new AttachmentStatus(PHOTO.length, 0, 0, true));

    try (InputStream range =
        joiner.getAttachments().openAttachment(reference, 200_000, 10, TIMEOUT)) {
      assertThat(range.readAllBytes()).isEqualTo(Arrays.copyOfRange(PHOTO, 200_000, 200_010));
    }
    assertThat(joiner.getAttachments().getStatus(reference).localBytes()).isEqualTo(65_536);
    assertThat(readAll(joiner, reference)).isEqualTo(PHOTO);
    assertThat(joiner.getStatus().replicated()).isTrue();
  }

  @Test
  void replicatedNeedsAMajorityAndTheUploadSurvivesARestart() throws Exception {
    Group founder = fleet.foundGroup();
    waitUntilReplicated(founder);
    fleet.stopHost(1);
    fleet.stopHost(2);
    String reference = founder.getAttachments().addAttachment(new ByteArrayInputStream(PHOTO));
    waitUntil(() -> fleet.countHostCopies() == 1);
    assertThat(founder.awaitReplicated(Duration.ofSeconds(1)).replicated()).isFalse();
    assertThatThrownBy(() -> founder.forget(false))
        .hasMessageContaining("last copy of 1 attachments");

    Group restarted =
        fleet.openDevice("founder", builder -> builder.attachmentCacheBytes(0)).getGroups().get(0);
    assertThat(restarted.getStatus().replicated()).isFalse();
    restarted.execute("INSERT INTO photos VALUES ('a', ?)", reference);
    assertThat(readAll(restarted, reference)).isEqualTo(PHOTO);
    fleet.startHost(1);
    waitUntilReplicated(restarted);
    assertThat(fleet.countHostCopies()).isEqualTo(2);
    waitUntil(() -> fleet.listContentFiles("founder").isEmpty());

    fleet.startHost(2);
    waitUntil(() -> fleet.countHostCopies() == 3);
    assertThat(readAll(restarted, reference)).isEqualTo(PHOTO);
  }

  @Test
  void cacheKeepsTheMostRecentlyUsed() throws Exception {
    Group founder = fleet.foundGroup();
    List<String> references = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      references.add(addPhoto(founder, "p" + index, PHOTO));
    }
    waitUntilReplicated(founder);
    Attachments joiner =
        fleet
            .joinGroup("joiner", founder, builder -> builder.attachmentCacheBytes(1_500_000))
            .getAttachments();
    assertThat(joiner.prefetchAttachment(references.get(0))).succeedsWithin(TIMEOUT);
    assertThat(joiner.prefetchAttachment(references.get(1))).succeedsWithin(TIMEOUT);
    // File times can be a few milliseconds behind the clock.
    Thread.sleep(50);
    joiner.openAttachment(references.get(0)).close();
    assertThat(joiner.prefetchAttachment(references.get(2))).succeedsWithin(TIMEOUT);

    waitUntil(() -> joiner.getUsage().localBytes() < 1_500_000);
    assertThat(references)
        .map(reference -> joiner.getStatus(reference).localBytes())
        .containsExactly(700_000L, 0L, 700_000L);
  }

  @Test
  void erasedHostIsRefilledAndADrainedOneHandsOver() throws Exception {
    Group founder = fleet.foundGroup();
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    waitUntilReplicated(founder);
    fleet.stopHost(1);
    Directories.deleteTree(fleet.getDirectory("host-1"));
    fleet.startHost(1);
    waitUntil(() -> fleet.listContentFiles("host-1").size() == 1);

    fleet.drainFirstHost();
    waitUntil(() -> fleet.listContentFiles("host-0").isEmpty());
    assertThat(fleet.listContentFiles("host-3")).hasSize(1);
    assertThat(readAll(fleet.joinGroup("joiner", founder, builder -> builder), reference))
        .isEqualTo(PHOTO);
  }

  @Test
  void drainedHostDropsItsUnfinishedRepairOfAnotherOwner() throws Exception {
    Group founder = fleet.foundGroup();
    String directoryName = Bytes.encodeHex(GroupId.parse(founder.getId()).bytes());
    // Host 1 cannot store the group's attachments while this file is in place of their directory.
    Path obstacle =
        Files.createFile(
            Files.createDirectories(fleet.getDirectory("host-1").resolve("attachments"))
                .resolve(directoryName));
    fleet.stopHost(2);
    addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 1 && fleet.countPendingRepairs(0) > 0);

    fleet.startHost(2);
    fleet.drainFirstHost();
    waitUntil(() -> fleet.listContentFiles("host-3").size() == 1);
    Files.delete(obstacle);

    waitUntil(() -> fleet.listContentFiles("host-0").isEmpty());
    waitUntil(() -> fleet.countPendingRepairs(0) == 0);
    assertThat(fleet.countHostCopies()).isEqualTo(3);
  }

  @Test
  void authorUploadsAgainIfAllHostsKeptTheRowsButLostTheFiles() throws Exception {
    Group founder = fleet.foundGroup();
    addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    waitUntilReplicated(founder);

    IntStream.range(0, 3).forEach(fleet::stopHost);
    for (int index = 0; index < 3; index++) {
      Directories.deleteTree(fleet.getDirectory("host-" + index).resolve("attachments"));
    }
    IntStream.range(0, 3).forEach(fleet::startHost);

    waitUntil(() -> fleet.countHostCopies() == 3);
  }

  @Test
  void damagedSegmentsAreNeverReturnedAndAreRepaired() throws Exception {
    Group founder = fleet.foundGroup();
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    waitUntilReplicated(founder);
    byte[] stored = Files.readAllBytes(fleet.listContentFiles("founder").get(0));
    List<String> names = List.of("founder", "host-0", "host-1", "host-2");
    for (String name : names) {
      byte[] damaged = stored.clone();
      damaged[100_000 + 70_000 * names.indexOf(name)] ^= 1;
      Files.write(fleet.listContentFiles(name).get(0), damaged);
    }

    assertThat(readAll(fleet.joinGroup("joiner", founder, builder -> builder), reference))
        .isEqualTo(PHOTO);
    assertThat(readAll(founder, reference)).isEqualTo(PHOTO);
    assertThat(Files.readAllBytes(fleet.listContentFiles("founder").get(0))).isEqualTo(stored);
    waitUntil(() -> fleet.countHostCopies() == 3);
  }

  @Test
  void attachmentBeyondTheQuotaBlocksNoRowAndEndsWithItsOwn() throws Exception {
    fleet.setQuotaBytes(1_000_000);
    Group founder = fleet.foundGroup();
    addPhoto(founder, "fits", PHOTO);
    waitUntilReplicated(founder);
    String reference = addPhoto(founder, "exceeds", PHOTO);
    waitUntil(() -> founder.getStatus().lastError() != null);
    assertThat(founder.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(founder.execute("INSERT INTO photos VALUES ('text', NULL)").whenReplicated())
        .succeedsWithin(TIMEOUT);
    assertThat(founder.getStatus().replicated()).isFalse();
    assertThat(founder.getAttachments().getStatus(reference).replicated()).isFalse();

    founder.execute("DELETE FROM photos WHERE id = 'exceeds'");
    waitUntilReplicated(founder);
    assertThat(founder.getStatus().lastError()).isNull();
  }

  @Test
  void copyOfARefusedReferenceIsReplicatedOnceThereIsRoom() throws Exception {
    fleet.setQuotaBytes(1_000_000);
    Group author = fleet.foundGroup();
    Group member = fleet.joinGroup("member", author, builder -> builder);
    addPhoto(author, "fits", PHOTO);
    waitUntilReplicated(author);
    String refused = addPhoto(author, "exceeds", PHOTO);
    waitUntil(() -> author.getStatus().lastError() != null);
    author.execute("DELETE FROM photos");
    waitUntilReplicated(author);

    member.execute("INSERT INTO photos VALUES ('copy', ?)", refused);
    waitUntil(() -> !author.query("SELECT id FROM photos").rows().isEmpty());
    LocalFleet.purgeAndWait(author);

    waitUntilReplicated(member);
    fleet.closeDevice("founder");
    assertThat(readAll(member, refused)).isEqualTo(PHOTO);
  }

  @Test
  void erasureForTheQuotaKeepsADeletedAttachmentForItsRetentionPeriod() throws Exception {
    fleet.setQuotaBytes(1_000_000);
    Group founder = fleet.foundGroup();
    addPhoto(founder, "a", createContent(1_000));
    waitUntil(() -> fleet.countHostCopies() == 3);
    founder.execute("DELETE FROM photos");
    founder.execute("CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB)");

    for (int index = 0; index < 8; index++) {
      founder.execute(
          "INSERT OR REPLACE INTO notes VALUES ('a', ?)", (Object) createContent(100_000 + index));
      waitUntilReplicated(founder);
    }

    waitUntil(() -> founder.getStorage().hostedBytes() < 500_000);
    Thread.sleep(500);
    assertThat(fleet.countHostCopies()).isEqualTo(3);
  }

  @Test
  void removedMemberCannotFetchAndItsAttachmentsStay() throws Exception {
    Group founder = fleet.foundGroup();
    Group member = fleet.joinGroup("member", founder, builder -> builder);
    String own = addPhoto(member, "own", PHOTO);
    String other = addPhoto(founder, "other", PHOTO);
    waitUntilReplicated(member);
    founder.removeMember(member.getStatus().memberId());
    waitUntilReplicated(founder);
    waitUntil(() -> member.getStatus().state() == GroupState.REMOVED);

    assertThatThrownBy(
            () -> member.getAttachments().openAttachment(other, 0, 1, Duration.ofSeconds(1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_UNAVAILABLE);
    fleet.closeDevice("member");
    assertThat(readAll(founder, own)).isEqualTo(PHOTO);
  }

  @Test
  void purgeErasesTheDeletedAttachmentAndAnOfflineEditRestoresIt() throws Exception {
    Group founder = fleet.foundGroup();
    String kept = addPhoto(founder, "kept", PHOTO);
    String deleted = addPhoto(founder, "deleted", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 6);
    Group member = fleet.joinGroup("member", founder, builder -> builder);
    readAll(member, deleted);
    assertThat(founder.getStorage().hostedBytes()).isBetween(1_400_000L, 1_500_000L);
    assertThat(member.getStorage().localBytes()).isGreaterThan(700_000L);
    fleet.joinGroup("offline", founder, builder -> builder);
    readAll(fleet.openDevice("offline", builder -> builder).getGroups().get(0), deleted);
    fleet.closeDevice("offline");

    founder.execute("DELETE FROM photos WHERE id = 'deleted'");
    LocalFleet.purgeAndWait(founder);
    assertThat(fleet.countHostCopies()).isEqualTo(3);
    assertThat(fleet.listContentFiles("founder")).hasSize(1);
    waitUntil(() -> fleet.listContentFiles("member").isEmpty());
    assertThat(founder.getStorage().hostedBytes()).isBetween(700_000L, 800_000L);
    assertThatThrownBy(() -> readAll(member, deleted))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_ERASED);
    assertThat(readAll(member, kept)).isEqualTo(PHOTO);

    fleet.openOffline("offline").execute("INSERT INTO photos VALUES ('revived', ?)", deleted);
    waitUntilReplicated(fleet.openDevice("offline", builder -> builder).getGroups().get(0));
    assertThat(readAll(member, deleted)).isEqualTo(PHOTO);
  }

  @Test
  void restoredDiskImageKeepsAnAttachmentWhoseCommitReusesAnErasedSequence() throws Exception {
    Group founder = fleet.foundGroup();
    fleet.joinGroup("member", founder, builder -> builder);
    fleet.closeDevice("member");
    Path data = fleet.getDirectory("member");
    Path image = fleet.getDirectory("image");
    Directories.copyTree(data, image);
    Group member = fleet.openDevice("member", builder -> builder).getGroups().get(0);
    for (int index = 0; index < 5; index++) {
      member.execute("INSERT INTO photos VALUES (?, NULL)", "row" + index);
      waitUntilReplicated(member);
    }
    waitUntil(() -> founder.query("SELECT id FROM photos").rows().size() == 5);
    LocalFleet.purgeAndWait(founder);
    fleet.closeDevice("member");
    // The present records of the restore detector stay, so that the device keeps its key.
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path saved = image.resolve(data.relativize(file));
        if (!file.getFileName().toString().startsWith("restore-")) {
          Files.delete(file);
          if (Files.exists(saved)) {
            Files.copy(saved, file);
          }
        }
      }
    }

    Group offline = fleet.openOffline("member");
    String reference = addPhoto(offline, "forked", PHOTO);
    waitUntilReplicated(fleet.openDevice("member", builder -> builder).getGroups().get(0));
    fleet.closeDevice("member");

    assertThat(readAll(founder, reference)).isEqualTo(PHOTO);
  }

  @Test
  void deletionOfTheGroupErasesEveryCopy() throws Exception {
    Group founder = fleet.foundGroup();
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    founder.delete();

    waitUntil(() -> fleet.countHostCopies() == 0 && fleet.listContentFiles("founder").isEmpty());
    assertThatThrownBy(() -> readAll(founder, reference))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_ERASED);
  }
}
