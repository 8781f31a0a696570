package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.purgeAndWait;
import static app.dunhollow.db.server.attachment.LocalFleet.readAll;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Group;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.ErrorCode;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that share a bucket. A subclass supplies a real one. */
@Timeout(240)
class BucketAttachmentsTest {
  /** Several reads of the bucket. */
  private static final byte[] VIDEO = createContent(5_000_000);

  @TempDir Path directory;
  private final MemoryBucket memoryBucket = new MemoryBucket();
  private ObjectBucket bucket;
  private LocalFleet fleet;

  ObjectBucket openBucket() throws Exception {
    return memoryBucket;
  }

  void setAvailable(boolean available) throws Exception {
    memoryBucket.setAvailable(available);
  }

  @BeforeEach
  void startFleet() throws Exception {
    bucket = openBucket();
    fleet = new LocalFleet(directory, bucket);
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
    bucket.close();
  }

  @Test
  void fleetStoresOneObjectThroughALostHostAndADrainUntilAPurge() throws Exception {
    Group founder = fleet.foundGroup();
    String kept = addPhoto(founder, "kept", VIDEO);
    String deleted = addPhoto(founder, "deleted", createContent(10));
    waitUntilReplicated(founder);
    assertThat(bucket.listKeys("")).hasSize(2);
    assertThat(fleet.countHostCopies()).isZero();

    fleet.stopHost(1);
    Directories.deleteTree(fleet.getDirectory("host-1"));
    fleet.startHost(1);
    fleet.drainFirstHost();
    waitUntil(
        () -> fleet.getDirectory("host-0").resolve("attachments").toFile().list().length == 0);
    assertThat(bucket.listKeys("")).hasSize(2);
    Group joiner = fleet.joinGroup("joiner", founder, builder -> builder.attachmentCacheBytes(0));
    assertThat(readAll(joiner, deleted)).hasSize(10);

    // As if a host had lost its disk directly after an upload.
    String deletedKey =
        bucket.listKeys("").stream()
            .filter(key -> key.contains("/0000000a"))
            .findAny()
            .orElseThrow();
    bucket.putObject(
        deletedKey.replaceFirst("\\..*", ".2"), 1, () -> new ByteArrayInputStream(new byte[1]));
    founder.execute("DELETE FROM photos WHERE id = 'deleted'");
    purgeAndWait(founder);
    assertThat(bucket.listKeys("")).hasSize(1);
    assertThat(readAll(joiner, kept)).isEqualTo(VIDEO);
    assertThat(fleet.countHostCopies()).isZero();
  }

  @Test
  void directoriesHoldUploadsDuringAnOutage() throws Exception {
    Group founder = fleet.foundGroup();
    String earlier = addPhoto(founder, "earlier", VIDEO);
    waitUntilReplicated(founder);
    Group joiner = fleet.joinGroup("joiner", founder, builder -> builder.attachmentCacheBytes(0));
    setAvailable(false);

    String later = addPhoto(founder, "later", VIDEO);
    waitUntilReplicated(founder);
    assertThat(fleet.countHostCopies()).isGreaterThanOrEqualTo(2);
    fleet.closeDevice("founder");
    assertThat(readAll(joiner, later)).isEqualTo(VIDEO);
    assertThatThrownBy(
            () -> joiner.getAttachments().openAttachment(earlier, 0, 1, Duration.ofSeconds(1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ATTACHMENT_UNAVAILABLE);

    setAvailable(true);
    waitUntil(() -> fleet.countHostCopies() == 0);
    assertThat(bucket.listKeys("")).hasSize(2);
    assertThat(readAll(joiner, earlier)).isEqualTo(VIDEO);
    assertThat(readAll(joiner, later)).isEqualTo(VIDEO);
  }

  @Test
  void deletionOfTheGroupEmptiesItsPrefix() throws Exception {
    Group founder = fleet.foundGroup();
    addPhoto(founder, "a", VIDEO);
    waitUntilReplicated(founder);
    assertThat(bucket.listKeys("")).hasSize(1);

    founder.delete();
    waitUntil(() -> bucket.listKeys("").isEmpty());
  }
}
