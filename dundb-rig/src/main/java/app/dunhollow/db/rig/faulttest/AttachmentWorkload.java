package app.dunhollow.db.rig.faulttest;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.DeviceClient.Response;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Sampling;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds, copies, deletes and reads attachments in the active groups during the faults, and checks
 * after each heal that those of replicated rows can be read. Its table is not part of the history.
 * Thread-safe.
 */
final class AttachmentWorkload {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentWorkload.class);
  private static final String CREATE_TABLE =
      "CREATE TABLE IF NOT EXISTS photos (id INTEGER PRIMARY KEY, photo TEXT ATTACHMENT)";
  private static final int MAX_SIZE = 400_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** One acknowledged row. */
  private record Write(TestGroup group, EmulatedDevice author, long rowId, String reference) {}

  private final Workload workload;
  private final Random random;
  private final boolean hasShortRetention;
  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final Set<Write> openWrites = ConcurrentHashMap.newKeySet();
  private final Set<Write> replicatedWrites = ConcurrentHashMap.newKeySet();
  private final Set<Long> deletedRowIds = ConcurrentHashMap.newKeySet();
  private final Set<String> deletedReferences = ConcurrentHashMap.newKeySet();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final AtomicLong nextRowId = new AtomicLong();
  private final LongAdder verifiedCount = new LongAdder();

  /**
   * With {@code hasShortRetention}, an edit that revives a deleted attachment may come too late.
   */
  AttachmentWorkload(Workload workload, long seed, boolean hasShortRetention) {
    this.workload = workload;
    this.hasShortRetention = hasShortRetention;
    random = new Random(seed);
  }

  /** Sends one request, and asks the authors of earlier ones whether those are replicated. */
  void sendRequest() {
    TestGroup group = Sampling.drawOne(workload.getActiveGroups(), random);
    EmulatedDevice device = Sampling.drawOne(List.copyOf(group.devices), random);
    try {
      JsonNode row =
          device
              .client()
              .query(group.id, "SELECT id, photo FROM photos ORDER BY random() LIMIT 1")
              .body()
              .at("/rows/0");
      String reference = row.path(1).asText();
      switch (row.isMissingNode() ? 0 : random.nextInt(6)) {
        case 0, 1 -> addPhoto(group, device);
        case 2 -> {
          // Meanwhile another device may delete that row.
          readPhoto(group, device, reference, POLL_INTERVAL.multipliedBy(8));
          insertRow(group, device, reference);
        }
        case 3 -> {
          deletedRowIds.add(row.path(0).asLong());
          deletedReferences.add(reference);
          device
              .client()
              .execute(group.id, "DELETE FROM photos WHERE id = ?", row.path(0).asLong());
        }
        default -> readPhoto(group, device, reference, POLL_INTERVAL.multipliedBy(8));
      }
    } catch (UncheckedIOException e) {
      LOGGER.debug("{} does not answer: {}", device.getName(), e.toString());
    }
    if (!openWrites.isEmpty()) {
      List.copyOf(openWrites).stream()
          .filter(write -> write.author().equals(device))
          .forEach(this::checkReplicated);
    }
  }

  /** Reads every replicated row's attachment on a member; with hosts, on one that lacks it. */
  void checkAfterHeal() {
    List<TestGroup> groups = workload.getActiveGroups();
    Tasks.runInParallel(List.copyOf(openWrites), this::checkReplicated);
    Tasks.runInParallel(
        replicatedWrites.stream()
            .filter(
                write -> groups.contains(write.group()) && !deletedRowIds.contains(write.rowId()))
            .toList(),
        this::checkReadable);
  }

  /** Logs the result, and returns whether every promise was kept. */
  boolean reportResult() {
    LOGGER.info(
        "Attachments: addedCount={}, replicatedRowCount={}, verifiedReadCount={}, violationCount={}",
        contents.size(),
        replicatedWrites.size(),
        verifiedCount.sum(),
        violations.size());
    violations.forEach(LOGGER::error);
    return violations.isEmpty() && verifiedCount.sum() > 0;
  }

  private void addPhoto(TestGroup group, EmulatedDevice device) {
    byte[] content = new byte[random.nextInt(MAX_SIZE)];
    random.nextBytes(content);
    Response added =
        device
            .client()
            .send(
                "POST",
                ApiClient.getGroupPath(group.id, "attachments"),
                HttpRequest.BodyPublishers.ofByteArray(content));
    if (added.isSuccess()) {
      contents.put(added.body().path("attachment").asText(), content);
      insertRow(group, device, added.body().path("attachment").asText());
    }
  }

  private void insertRow(TestGroup group, EmulatedDevice device, String reference) {
    Write write = new Write(group, device, nextRowId.incrementAndGet(), reference);
    List<DeviceClient.Statement> statements =
        List.of(
            DeviceClient.Statement.of(CREATE_TABLE),
            DeviceClient.Statement.of(
                "INSERT INTO photos VALUES (?, ?)", write.rowId(), reference));
    if (device.client().execute(group.id, statements).isSuccess()) {
      openWrites.add(write);
    }
  }

  /** A device that was restored meanwhile reports replicated too, but then lacks the row. */
  private void checkReplicated(Write write) {
    DeviceClient client = write.author().client();
    try {
      if (hasRow(client, write)
          && client
              .send("GET", ApiClient.getGroupPath(write.group().id, "status"), null)
              .body()
              .path("replicated")
              .asBoolean()
          && hasRow(client, write)) {
        openWrites.remove(write);
        replicatedWrites.add(write);
      }
    } catch (UncheckedIOException e) {
      LOGGER.debug("{} does not answer: {}", write.author().getName(), e.toString());
    }
  }

  private void checkReadable(Write write) {
    TestGroup group = write.group();
    // Without hosts, the founder's read is the third copy that covers the next round's lost disk.
    EmulatedDevice reader =
        Sampling.shuffleItems(group.getMembers(), random).stream()
            .filter(member -> group.name.startsWith("hosted") && hasRow(member.client(), write))
            .filter(
                member ->
                    member
                            .client()
                            .send("GET", getPath(group, write.reference()) + "/status", null)
                            .body()
                            .path("local_bytes")
                            .asLong()
                        == 0)
            .findFirst()
            .orElse(group.founder);
    String outcome = readPhoto(group, reader, write.reference(), TIMEOUT);
    if (!outcome.isEmpty()
        && !(hasShortRetention && deletedReferences.contains(write.reference()))) {
      violations.add(
          reader.getName()
              + " cannot read the attachment of replicated row "
              + write.rowId()
              + " by "
              + write.author().getName()
              + " in "
              + group.name
              + ": "
              + outcome);
    }
  }

  /** Returns why the read has failed, or an empty string. Wrong bytes are a violation. */
  private String readPhoto(
      TestGroup group, EmulatedDevice device, String reference, Duration timeout) {
    HttpResponse<InputStream> response =
        device
            .client()
            .openStream(
                "GET", getPath(group, reference) + "?timeout_ms=" + timeout.toMillis(), null);
    try (InputStream body = response.body()) {
      byte[] bytes = body.readAllBytes();
      if (response.statusCode() != 200) {
        return new String(bytes, UTF_8);
      }
      if (!Arrays.equals(bytes, contents.get(reference))) {
        violations.add(
            device.getName() + " has returned wrong bytes of an attachment in " + group.name);
      }
      verifiedCount.increment();
      return "";
    } catch (IOException e) {
      return e.toString();
    }
  }

  private static boolean hasRow(DeviceClient client, Write write) {
    return client
            .query(write.group().id, "SELECT 1 FROM photos WHERE id = ?", write.rowId())
            .body()
            .path("rows")
            .size()
        == 1;
  }

  private static String getPath(TestGroup group, String reference) {
    return ApiClient.getGroupPath(group.id, "attachments/" + reference);
  }
}
