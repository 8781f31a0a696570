package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Adds and reads seeded attachments through a device's HTTP API, with constant memory. */
final class AttachmentFiles {
  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE photos (id TEXT PRIMARY KEY DEFAULT (uuid()), title TEXT, photo TEXT ATTACHMENT)",
          "CREATE TABLE messages (id TEXT PRIMARY KEY DEFAULT (uuid()), body TEXT)");

  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  /** An attachment with the checksum of its plaintext. */
  record Added(String reference, long size, long checksum) {}

  private AttachmentFiles() {}

  /** Adds {@code size} random bytes, and a row that refers to them. */
  static Added addFile(DeviceClient client, String groupId, long size) {
    CheckedInputStream content = new CheckedInputStream(new RandomStream(size), new CRC32C());
    String reference =
        client
            .send(
                "POST",
                ApiClient.getGroupPath(groupId, "attachments"),
                HttpRequest.BodyPublishers.fromPublisher(
                    HttpRequest.BodyPublishers.ofInputStream(() -> content), size))
            .requireSuccess()
            .path("attachment")
            .asText();
    insertRow(client, groupId, reference);
    return new Added(reference, size, content.getChecksum().getValue());
  }

  static void insertRow(DeviceClient client, String groupId, @Nullable String reference) {
    client
        .execute(
            groupId,
            "INSERT INTO photos (title, photo) VALUES ('Photo ' || abs(random() % 10000), nullif(?, ''))",
            reference == null ? "" : reference)
        .requireSuccess();
  }

  /** Returns the seconds until the last byte, and throws unless the bytes are right. */
  static double readFile(DeviceClient client, String groupId, Added file) {
    long startNanos = System.nanoTime();
    HttpResponse<InputStream> response =
        client.openStream(
            "GET", ApiClient.getGroupPath(groupId, "attachments/" + file.reference()), null);
    try (CheckedInputStream body = new CheckedInputStream(response.body(), new CRC32C())) {
      long size = body.transferTo(OutputStream.nullOutputStream());
      if (size != file.size() || body.getChecksum().getValue() != file.checksum()) {
        throw new IllegalStateException(
            "A read returned HTTP "
                + response.statusCode()
                + " with "
                + size
                + " other bytes, expected "
                + file.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  static void awaitReplicated(DeviceClient client, String groupId) {
    JsonNode status = client.awaitStatus(groupId, "replicated", TIMEOUT);
    if (!status.path("replicated").asBoolean()) {
      throw new IllegalStateException("The group is not replicated: " + status);
    }
  }

  /** Returns the sum of the sizes of all files in {@code directory}. */
  static long countBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static final class RandomStream extends InputStream {
    private final SplittableRandom random;
    private long remainingBytes;

    RandomStream(long size) {
      random = new SplittableRandom(size);
      remainingBytes = size;
    }

    @Override
    public int read() {
      return remainingBytes-- > 0 ? random.nextInt(256) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      if (remainingBytes <= 0) {
        return -1;
      }
      byte[] bytes = new byte[(int) Math.min(length, remainingBytes)];
      random.nextBytes(bytes);
      System.arraycopy(bytes, 0, target, offset, bytes.length);
      remainingBytes -= bytes.length;
      return bytes.length;
    }
  }
}
