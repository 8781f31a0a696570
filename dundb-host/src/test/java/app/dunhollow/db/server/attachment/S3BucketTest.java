package app.dunhollow.db.server.attachment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Group;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The bucket, and hosts that use it, against a real server. */
@EnabledIfSystemProperty(named = SeaweedServer.PROPERTY, matches = ".+")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class S3BucketTest {
  private static final byte[] PHOTO = LocalFleet.createContent(3_000_000);

  private SeaweedServer server;

  @BeforeAll
  void startServer(@TempDir Path directory) throws Exception {
    server = new SeaweedServer(directory);
  }

  @AfterAll
  void stopServer() {
    server.close();
  }

  @Test
  void objectIsReadInRangesUntilItIsDeleted() {
    try (S3Bucket bucket = server.openBucket("s3://photos/a b/ü/")) {
      putBytes(bucket, "group/1", PHOTO);

      assertThat(bucket.readRange("group/1", 5, 70_000))
          .isEqualTo(ByteString.copyFrom(PHOTO, 5, 70_000));
      assertThat(bucket.readRange("group/1", PHOTO.length - 3, 10)).hasSize(3);
      assertThat(bucket.readRange("group/1", PHOTO.length + 3, 10)).isEmpty();
      assertThat(bucket.hasObject("group/1")).isTrue();
      assertThat(bucket.listKeys("group/")).containsExactly("group/1");
      bucket.deleteObject("group/1");
      bucket.deleteObject("group/1");
      assertThat(bucket.readRange("group/1", 0, 1)).isNull();
      assertThat(bucket.hasObject("group/1")).isFalse();
    }
  }

  @Test
  void listingCoversAllPagesOfOnlyItsPrefix() {
    List<String> keys = IntStream.range(0, 1_010).mapToObj(index -> "group/" + index).toList();
    try (S3Bucket bucket = server.openBucket("s3://photos/pages");
        S3Bucket other = server.openBucket("s3://photos/pages2")) {
      keys.parallelStream().forEach(key -> putBytes(bucket, key, new byte[1]));
      putBytes(other, "group/other", new byte[1]);

      assertThat(bucket.listKeys("group/")).containsExactlyInAnyOrderElementsOf(keys);
    }
  }

  @Test
  void uploadWhoseContentFailsLeavesNoObject() {
    InputStream damaged =
        new InputStream() {
          @Override
          public int read() {
            throw StorageException.forDamage("A segment is damaged", null);
          }

          @Override
          public int read(byte[] buffer, int offset, int length) {
            return read();
          }
        };
    try (S3Bucket bucket = server.openBucket("s3://photos/partial")) {
      assertThatThrownBy(
              () ->
                  bucket.putObject(
                      "1",
                      2L * PHOTO.length,
                      () -> new SequenceInputStream(new ByteArrayInputStream(PHOTO), damaged)))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("A segment is damaged");
      assertThat(bucket.hasObject("1")).isFalse();
    }
  }

  @Test
  void missingBucketAndWrongCredentialsAreNoMissingObject() {
    try (S3Bucket missing = server.openBucket("s3://absent");
        S3Bucket refused =
            new S3Bucket(
                "s3://photos",
                server.getEndpoint(),
                () -> AwsBasicCredentials.create("test", "wrong"))) {
      assertThatThrownBy(() -> missing.hasObject("1")).isInstanceOf(StorageException.class);
      assertThatThrownBy(() -> refused.hasObject("1")).isInstanceOf(StorageException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "photos, http://127.0.0.1:1",
    "s3://, http://127.0.0.1:1",
    "s3://photos, 127.0.0.1:1",
    "s3://photos, localhost"
  })
  void malformedLocationIsRefused(String location, String endpoint) {
    assertThatThrownBy(() -> new S3Bucket(location, endpoint, SeaweedServer.CREDENTIALS))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void silentServerFailsReadsAndUploads() throws Exception {
    try (S3Bucket bucket = server.openBucket("s3://photos/silent")) {
      server.setPaused(true);
      // Larger than the sockets' buffers.
      List<CompletableFuture<Void>> requests =
          List.of(
              CompletableFuture.runAsync(() -> putBytes(bucket, "1", new byte[40_000_000])),
              CompletableFuture.runAsync(() -> bucket.hasObject("1")));

      for (CompletableFuture<Void> request : requests) {
        assertThat(request)
            .failsWithin(LocalFleet.TIMEOUT)
            .withThrowableThat()
            .withCauseInstanceOf(StorageException.class);
      }
    } finally {
      server.setPaused(false);
    }
  }

  @Test
  void fleetStoresEachPhotoOnceThroughAnOutageAndErasesIt(@TempDir Path directory)
      throws Exception {
    try (S3Bucket bucket = server.openBucket("s3://photos/fleet");
        LocalFleet fleet = new LocalFleet(directory, bucket)) {
      Group group = fleet.foundGroup();
      String first = addReplicatedPhoto(group, "first");
      String second;
      server.setPaused(true);
      try {
        second = addReplicatedPhoto(group, "second");
      } finally {
        server.setPaused(false);
      }
      LocalFleet.waitUntil(() -> fleet.countHostCopies() == 0 && bucket.listKeys("").size() == 2);

      Group joined = fleet.joinGroup("joiner", group, builder -> builder);
      assertThat(LocalFleet.readAll(joined, first)).isEqualTo(PHOTO);
      assertThat(LocalFleet.readAll(joined, second)).isEqualTo(PHOTO);

      group.execute("DELETE FROM photos WHERE id = 'first'");
      group.purge();
      LocalFleet.waitUntil(() -> bucket.listKeys("").size() == 1);
      assertThat(LocalFleet.readAll(group, second)).isEqualTo(PHOTO);
    }
  }

  private static String addReplicatedPhoto(Group group, String id) throws IOException {
    String reference = LocalFleet.addPhoto(group, id, PHOTO);
    LocalFleet.waitUntilReplicated(group);
    return reference;
  }

  private static void putBytes(S3Bucket bucket, String key, byte[] content) {
    bucket.putObject(key, content.length, () -> new ByteArrayInputStream(content));
  }
}
