package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.readAll;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.Group;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.id.GroupId;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group moves to another fleet, while only its former hosts have an attachment. */
@Timeout(240)
class FleetMoveAttachmentsTest {
  private static final byte[] PHOTO = createContent(600_000);

  @TempDir Path directory;
  private LocalFleet source;
  private LocalFleet target;
  private Group founder;

  @BeforeEach
  void startFleets() throws Exception {
    source = new LocalFleet(directory.resolve("source"), null);
    target = new LocalFleet(directory.resolve("target"), null, 2);
    founder = source.foundGroup(this::disableCache);
  }

  @AfterEach
  void stopFleets() {
    source.close();
    target.close();
  }

  @Test
  void adminIsReplicatedOnlyOnceTheNewHostsHaveAnotherMembersAttachment() throws Exception {
    String reference = addEvictedPhotoOfAMember();
    IntStream.range(0, 3).forEach(source::stopHost);

    founder.changeFleet(target.createCredential());
    assertAwaitsAttachment(founder);
    Group restarted = source.openDevice("founder", this::disableCache).getGroups().get(0);
    assertAwaitsAttachment(restarted);

    IntStream.range(0, 3).forEach(source::startHost);
    waitUntilReplicated(restarted);
    IntStream.range(0, 3).forEach(source::stopHost);
    assertThat(readAll(restarted, reference)).isEqualTo(PHOTO);
  }

  @Test
  void authorIsNotReplicatedWhileTheNewHostsLackItsEvictedAttachment() throws Exception {
    addEvictedPhotoWhileFounderIsClosed();
    // The new hosts have room for the rows only.
    target.setQuotaBytes(500_000);
    source.openOffline("founder").changeFleet(target.createCredential());
    Group admin = source.openDevice("founder", this::disableCache).getGroups().get(0);
    waitUntil(() -> !admin.query("SELECT id FROM photos").rows().isEmpty());

    Group returned = source.openDevice("member", this::disableCache).getGroups().get(0);
    assertAwaitsAttachment(returned);

    target.setQuotaBytes(5_000_000);
    admin.changeFleet(target.createCredential());
    waitUntilReplicated(returned);
    assertThat(target.countHostCopies()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void formerHostsServeReadsAndResumeTheTransferAfterARestart() throws Exception {
    String reference = addEvictedPhotoOfAMember();
    target.setQuotaBytes(500_000);
    founder.changeFleet(target.createCredential());
    waitUntil(() -> founder.getStatus().lastError() != null);
    assertThat(readAll(founder, reference)).isEqualTo(PHOTO);
    source.closeDevice("founder");
    IntStream.range(0, 3).forEach(source::stopHost);
    target.callAsOperator(fleet -> fleet.setQuota(GroupId.parse(founder.getId()), 5_000_000));

    IntStream.range(0, 3).forEach(source::startHost);

    waitUntil(() -> target.countHostCopies() == 3);
  }

  @Test
  void moveDoesNotWaitForAnAttachmentThatTheFormerHostsNeverHad() throws Exception {
    addEvictedPhotoOfAMember();
    source.callAsOperator(fleet -> fleet.setQuota(GroupId.parse(founder.getId()), 1_000_000));
    addPhoto(source.openDevice("member", this::disableCache).getGroups().get(0), "refused", PHOTO);
    waitUntil(() -> founder.query("SELECT id FROM photos").rows().size() == 2);
    source.closeDevice("member");

    founder.changeFleet(target.createCredential());

    waitUntilReplicated(founder);
    assertThat(target.countHostCopies()).isBetween(2, 3);
  }

  @Test
  void deletionOfItsRowEndsTheWaitForALostAttachment() throws Exception {
    addEvictedPhotoOfAMember();
    IntStream.range(0, 3).forEach(source::stopHost);
    founder.changeFleet(target.createCredential());
    assertAwaitsAttachment(founder);

    founder.execute("DELETE FROM photos");

    waitUntilReplicated(founder);
  }

  @Test
  void restartedAdminAwaitsTheAttachmentOfARowThatItLackedAtTheMove() throws Exception {
    addEvictedPhotoWhileFounderIsClosed();
    target.setQuotaBytes(500_000);
    IntStream.range(0, 3).forEach(target::stopHost);
    source.openOffline("founder").changeFleet(target.createCredential());

    Group admin = source.openDevice("founder", this::disableCache).getGroups().get(0);
    waitUntil(() -> !admin.query("SELECT id FROM photos").rows().isEmpty());
    IntStream.range(0, 3).forEach(target::startHost);
    waitUntil(() -> admin.getStatus().replicated() || isAttachmentUnavailable(admin));
    assertThat(admin.getStatus().replicated()).isFalse();

    target.setQuotaBytes(5_000_000);
    admin.changeFleet(target.createCredential());
    waitUntilReplicated(admin);
    assertThat(target.countHostCopies()).isGreaterThanOrEqualTo(2);
    // The move has ended, so the next start needs no catch-up.
    waitUntilReplicated(source.openOffline("founder"));
  }

  @Test
  @ExpectedToFail("The admin tracks only the rows that it has when it catches up with new hosts")
  void adminAwaitsTheAttachmentOfARowThatOnlyUnreachableFormerHostsHave() throws Exception {
    addEvictedPhotoWhileFounderIsClosed();
    IntStream.range(0, 3).forEach(source::stopHost);
    Group admin = source.openDevice("founder", this::disableCache).getGroups().get(0);

    admin.changeFleet(target.createCredential());

    assertThat(admin.awaitReplicated(LocalFleet.TIMEOUT).replicated()).isFalse();
  }

  private void addEvictedPhotoWhileFounderIsClosed() throws Exception {
    source.joinGroup("member", founder, this::disableCache);
    source.closeDevice("founder");
    Group member = source.openDevice("member", this::disableCache).getGroups().get(0);
    addPhoto(member, "a", PHOTO);
    waitUntilReplicated(member);
    waitUntil(() -> source.countHostCopies() == 3 && source.listContentFiles("member").isEmpty());
    source.closeDevice("member");
  }

  private String addEvictedPhotoOfAMember() throws Exception {
    Group member = source.joinGroup("member", founder, this::disableCache);
    String reference = addPhoto(member, "a", PHOTO);
    waitUntilReplicated(member);
    waitUntil(() -> source.countHostCopies() == 3 && source.listContentFiles("member").isEmpty());
    waitUntil(() -> !founder.query("SELECT id FROM photos").rows().isEmpty());
    source.closeDevice("member");
    return reference;
  }

  private DeviceBuilder disableCache(DeviceBuilder builder) {
    return builder.attachmentCacheBytes(0);
  }

  private static void assertAwaitsAttachment(Group group) throws InterruptedException {
    waitUntil(() -> isAttachmentUnavailable(group));
    assertThat(group.getStatus().replicated()).isFalse();
  }

  private static boolean isAttachmentUnavailable(Group group) {
    SyncError error = group.getStatus().lastError();
    return error != null && error.code().equals("ATTACHMENT_UNAVAILABLE");
  }
}
