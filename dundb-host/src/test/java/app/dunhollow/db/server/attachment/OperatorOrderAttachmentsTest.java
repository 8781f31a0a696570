package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.readAll;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntilReplicated;
import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_ALLOWED;
import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_BLOCKED;
import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_DELETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Group;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupSort;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code dundb fleet group} shows of attachments, and does to them. */
@Timeout(240)
class OperatorOrderAttachmentsTest {
  private static final byte[] PHOTO = createContent(700_000);

  @TempDir Path directory;
  private LocalFleet fleet;
  private Group founder;

  @BeforeEach
  void startFleet() throws Exception {
    fleet = new LocalFleet(directory, null);
    founder = fleet.foundGroup();
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void sizeOfAGroupIncludesItsAttachmentsUntilTheirErasure() throws Exception {
    // No commit follows this upload.
    String reference = founder.getAttachments().addAttachment(new ByteArrayInputStream(PHOTO));
    waitUntil(() -> fleet.countHostCopies() == 3);

    waitUntil(() -> readListedBytes() > PHOTO.length);
    assertThat(
            fleet
                .callAsOperator(operator -> operator.showGroup(getGroupId()))
                .report()
                .getUsage()
                .getStoredBytes())
        .isBetween(700_000L, 800_000L);

    founder.execute("INSERT INTO photos VALUES ('a', ?)", reference);
    founder.execute("DELETE FROM photos");
    waitUntilReplicated(founder);
    LocalFleet.purgeAndWait(founder);
    waitUntil(() -> readListedBytes() < 100_000);
  }

  @Test
  void blockRefusesTransfersUntilTheUnblock() throws Exception {
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    Group member = fleet.joinGroup("member", founder, builder -> builder);
    fleet.closeDevice("founder");

    setAccess(GROUP_ACCESS_BLOCKED);
    addPhoto(member, "b", PHOTO);

    assertThatThrownBy(
            () -> member.getAttachments().openAttachment(reference, 0, 1, Duration.ofSeconds(2)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_UNAVAILABLE);
    assertThat(fleet.countHostCopies()).isEqualTo(3);
    setAccess(GROUP_ACCESS_ALLOWED);
    assertThat(readAll(member, reference)).isEqualTo(PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 6);
  }

  @Test
  void blockEndsARunningUpload() throws Exception {
    // Its upload takes many times as long as an order.
    long videoBytes = 600_000_000;
    Path video = directory.resolve("video");
    try (RandomAccessFile file = new RandomAccessFile(video.toFile(), "rw")) {
      file.setLength(videoBytes);
    }
    setAccess(GROUP_ACCESS_ALLOWED);
    try (InputStream content = Files.newInputStream(video)) {
      founder.getAttachments().addAttachment(content);
    }
    waitUntil(() -> founder.getAttachments().getUsage().unsentBytes() < videoBytes);

    setAccess(GROUP_ACCESS_BLOCKED);

    waitUntil(() -> founder.getAttachments().getUsage().unsentBytes() == videoBytes);
    assertThat(fleet.countHostCopies()).isZero();
  }

  @Test
  void deletionErasesTheHostsFilesAndEndsEvictions() throws Exception {
    String reference = addPhoto(founder, "a", PHOTO);
    waitUntil(() -> fleet.countHostCopies() == 3);
    waitUntilReplicated(founder);
    assertThat(founder.getAttachments().getUsage().cachedBytes()).isPositive();

    setAccess(GROUP_ACCESS_DELETED);

    waitUntil(() -> fleet.countHostCopies() == 0);
    waitUntil(() -> founder.getAttachments().getUsage().cachedBytes() == 0);
    Group restarted =
        fleet.openDevice("founder", builder -> builder.attachmentCacheBytes(0)).getGroups().get(0);
    assertThat(readAll(restarted, reference)).isEqualTo(PHOTO);
    assertThat(restarted.getAttachments().getUsage().cachedBytes()).isZero();
  }

  private void setAccess(GroupAccess access) {
    assertThat(
            fleet.callAsOperator(operator -> operator.setAccess(getGroupId(), access)).complete())
        .isTrue();
  }

  private long readListedBytes() {
    return fleet
        .callAsOperator(operator -> operator.listGroups(GroupSort.GROUP_SORT_LARGEST, 1, null))
        .groups()
        .stream()
        .mapToLong(group -> group.getUsage().getStoredBytes())
        .sum();
  }

  private GroupId getGroupId() {
    return GroupId.parse(founder.getId());
  }
}
