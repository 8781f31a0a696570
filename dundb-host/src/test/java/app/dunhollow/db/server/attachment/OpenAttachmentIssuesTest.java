package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.purgeAndWait;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Group;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of attachments on hosts. */
@Timeout(240)
class OpenAttachmentIssuesTest {
  private static final byte[] PHOTO = createContent(600_000);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  @TempDir Path directory;

  @Test
  @ExpectedToFail("An author never offers a refused attachment again after its row's deletion")
  void copyOfARefusedReferenceIsReplicatedOnceThereIsRoom() throws Exception {
    try (LocalFleet fleet = new LocalFleet(directory, null)) {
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
      purgeAndWait(author);

      assertThat(member.awaitReplicated(SETTLE_TIME).replicated()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      "A device that has evicted an attachment does not check that the new fleet has it")
  void moveToAnotherFleetIsNotReplicatedWithoutTheAttachments() throws Exception {
    try (LocalFleet source = new LocalFleet(directory.resolve("source"), null);
        LocalFleet target = new LocalFleet(directory.resolve("target"), null, 2)) {
      Group founder =
          source
              .openDevice("founder", builder -> builder.attachmentCacheBytes(0))
              .createGroup("Home", LocalFleet.SCHEMA);
      waitUntil(() -> founder.getStatus().featureLevel() == 2);
      addPhoto(founder, "a", PHOTO);
      waitUntilReplicated(founder);
      waitUntil(() -> source.listContentFiles("founder").isEmpty());
      IntStream.range(0, 3).forEach(source::stopHost);

      founder.changeFleet(target.createCredential());

      assertThat(founder.awaitReplicated(SETTLE_TIME).replicated()).isFalse();
    }
  }

  @Test
  @ExpectedToFail("Each host that starts with a file uploads it as an object of its own")
  void bucketGetsOneObjectForTheFilesOfThreeHosts() throws Exception {
    MemoryBucket bucket = new MemoryBucket();
    try (LocalFleet fleet = new LocalFleet(directory, bucket)) {
      Group founder = fleet.foundGroup();
      bucket.setAvailable(false);
      addPhoto(founder, "a", PHOTO);
      waitUntil(() -> fleet.countHostCopies() == 3);
      IntStream.range(0, 3).forEach(fleet::stopHost);

      bucket.setAvailable(true);
      for (int index = 0; index < 3; index++) {
        String name = "host-" + index;
        fleet.startHost(index);
        waitUntil(() -> fleet.listContentFiles(name).isEmpty());
        fleet.stopHost(index);
      }
      IntStream.range(0, 3).forEach(fleet::startHost);
      Thread.sleep(SETTLE_TIME.toMillis());

      assertThat(bucket.listKeys("")).hasSize(1);
    }
  }
}
