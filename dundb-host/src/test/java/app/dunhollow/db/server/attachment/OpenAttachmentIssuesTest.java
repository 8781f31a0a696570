package app.dunhollow.db.server.attachment;

import static app.dunhollow.db.server.attachment.LocalFleet.addPhoto;
import static app.dunhollow.db.server.attachment.LocalFleet.createContent;
import static app.dunhollow.db.server.attachment.LocalFleet.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Group;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bug of attachments on hosts. */
@Timeout(240)
class OpenAttachmentIssuesTest {
  private static final byte[] PHOTO = createContent(600_000);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  @TempDir Path directory;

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
