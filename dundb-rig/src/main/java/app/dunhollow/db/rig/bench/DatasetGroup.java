package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.EditPattern;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.OrganizerModel;
import app.dunhollow.db.rig.dataset.RowDigest;
import app.dunhollow.db.rig.dataset.RowOperation;
import app.dunhollow.db.rig.dataset.ValueGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A group that holds a {@link Dataset} plus one row per joiner, and the checks of its rows. */
final class DatasetGroup {
  /** Each change of the author waits for a catch-up, so a turn has many transactions. */
  private static final int TRANSACTIONS_PER_TURN = 50;

  private static final String FIRST_WRITE_PREFIX = "first-write-";
  private static final String IS_FIRST_WRITE = "id GLOB '" + FIRST_WRITE_PREFIX + "*'";

  private final List<DatasetTable> tables;
  private final Dataset dataset;
  private volatile DatasetSummary summary;

  /** The expected rows, once {@link #updateRows} has changed them. */
  private @Nullable OrganizerModel editedModel;

  private final String groupId;
  private final EmulatedDevice founder;
  private final Set<String> firstWriteIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String invitation;

  /** Like the other constructor, with the founder as the only author. */
  DatasetGroup(EmulatedDevice founder, Dataset dataset, DatasetSummary summary, int batchSize) {
    this(List.of(founder), dataset, summary, batchSize);
  }

  /**
   * Founds the group on the first of {@code authors}, which load the history in turns, in
   * transactions of {@code batchSize} commits. The others then erase the group, but stay members.
   */
  DatasetGroup(
      List<EmulatedDevice> authors, Dataset dataset, DatasetSummary summary, int batchSize) {
    founder = authors.get(0);
    this.dataset = dataset;
    this.summary = summary;
    tables = dataset.getTables();
    List<String> schema = new ArrayList<>(dataset.getSchema());
    schema.add("CREATE TABLE turns (id INTEGER PRIMARY KEY, marker TEXT)");
    groupId = founder.client().createGroup("benchmark", schema);
    List<EmulatedDevice> others = authors.subList(1, authors.size());
    for (EmulatedDevice author : others) {
      author.joinAndAwaitWritable(
          founder.client().createInvitation(groupId), EmulatedDevice.SETUP_TIMEOUT);
    }
    List<EmulatedDevice> rotation = new ArrayList<>(authors);
    AtomicInteger transactionCount = new AtomicInteger();
    dataset.forEachBatch(
        batchSize,
        operations -> {
          executeOperations(rotation.get(0), operations);
          if (transactionCount.incrementAndGet() % TRANSACTIONS_PER_TURN == 0) {
            handOver(rotation.get(0), rotation.get(1 % rotation.size()));
            Collections.rotate(rotation, -1);
          }
        });
    handOver(rotation.get(0), founder);
    others.forEach(author -> author.client().forgetGroup(groupId));
  }

  /**
   * Lets {@code devices} join and write, and then removes them, in cohorts of {@code cohortSize}
   * that share an invitation. They leave no row.
   */
  void addFormerMembers(List<EmulatedDevice> devices, int cohortSize) {
    for (int start = 0; start < devices.size(); start += cohortSize) {
      String cohortInvitation = founder.client().createInvitation(groupId);
      List<String> memberIds = new ArrayList<>();
      List<EmulatedDevice> cohort =
          devices.subList(start, Math.min(devices.size(), start + cohortSize));
      Tasks.runInParallel(
          cohort,
          device -> device.joinAndAwaitWritable(cohortInvitation, EmulatedDevice.SETUP_TIMEOUT));
      for (EmulatedDevice device : cohort) {
        handOver(device, founder);
        memberIds.add(device.client().getStatus(groupId).path("member_id").asText());
        device.client().forgetGroup(groupId);
      }
      for (String memberId : memberIds) {
        founder
            .client()
            .send("DELETE", "/v1/groups/" + groupId + "/members/" + memberId, null)
            .requireSuccess();
      }
    }
  }

  /** Commits {@code updateCount} single updates on the founder. The dataset must be generated. */
  void updateRows(int updateCount, EditPattern pattern) {
    OrganizerModel model =
        editedModel != null ? editedModel : ((GeneratedDataset) dataset).createFinalModel();
    editedModel = model;
    for (int index = 0; index < updateCount; index++) {
      executeOperations(founder, List.of(model.updateRow(pattern).get()));
    }
    summary = DatasetSummary.summarizeRows(model::forEachLiveRow);
  }

  /** Creates the invitation of later joins, and if {@code hosted} waits until hosts have it. */
  void renewInvitation(boolean hosted) {
    invitation = founder.client().createInvitation(groupId);
    if (hosted) {
      founder.awaitReplicated(groupId);
    }
  }

  EmulatedDevice getFounder() {
    return founder;
  }

  String getGroupId() {
    return groupId;
  }

  String getInvitation() {
    return requireNonNull(invitation, "The group has no invitation yet");
  }

  int getTableCount() {
    return tables.size();
  }

  DatasetSummary getSummary() {
    return summary;
  }

  /** Runs the main job on {@code joiner}, and returns at the acknowledgement. */
  void joinAndWrite(EmulatedDevice joiner, Duration timeout) {
    joiner.joinAndAwaitWritable(getInvitation(), timeout);
    writeFirstRow(joiner);
  }

  void writeFirstRow(EmulatedDevice joiner) {
    String rowId = FIRST_WRITE_PREFIX + joiner.getName();
    RowOperation generated =
        ValueGenerator.generateInsert(tables.get(0), new Random(rowId.hashCode()));
    RowOperation insert =
        new RowOperation(generated.kind(), generated.table(), rowId, generated.values(), 0);
    executeOperations(joiner, List.of(insert));
    firstWriteIds.add(rowId);
  }

  /** Cheap enough to run while other joins are being timed. */
  boolean hasExpectedRowCount(EmulatedDevice device) {
    String sql =
        tables.stream()
            .map(table -> "(SELECT count(*) FROM (" + table.getSelectSql() + "))")
            .collect(
                Collectors.joining(" + ", "SELECT ", " - (" + getFirstWritesSql("count(*)") + ")"));
    return device.client().queryRows(groupId, sql).path(0).path(0).asLong(-1) == summary.rowCount();
  }

  boolean hasExpectedRows(EmulatedDevice device) {
    RowDigest digest = new RowDigest();
    for (DatasetTable table : tables) {
      for (JsonNode row :
          device
              .client()
              .queryRows(groupId, table.getSelectSql() + " WHERE NOT " + IS_FIRST_WRITE)) {
        List<@Nullable Object> values = new ArrayList<>();
        row.forEach(
            value -> values.add(value.isNumber() ? value.numberValue() : value.textValue()));
        digest.addRow(table.name(), values);
      }
    }
    return digest.toHex().equals(summary.digest());
  }

  boolean hasAllFirstWrites(EmulatedDevice device) {
    Set<String> rowIds = new HashSet<>();
    device
        .client()
        .queryRows(groupId, getFirstWritesSql("id"))
        .forEach(row -> rowIds.add(row.path(0).asText()));
    return rowIds.containsAll(firstWriteIds);
  }

  private String getFirstWritesSql(String resultColumn) {
    return "SELECT "
        + resultColumn
        + " FROM ("
        + tables.get(0).getSelectSql()
        + ") WHERE "
        + IS_FIRST_WRITE;
  }

  private void executeOperations(EmulatedDevice device, List<RowOperation> operations) {
    device
        .client()
        .execute(groupId, operations.stream().map(DatasetGroup::toStatement).toList())
        .requireSuccess();
  }

  /** Returns once {@code next} holds all commits of {@code previous}. */
  private void handOver(EmulatedDevice previous, EmulatedDevice next) {
    if (!previous.equals(next)) {
      String marker = UUID.randomUUID().toString();
      previous
          .client()
          .execute(groupId, "REPLACE INTO turns VALUES (1, ?)", marker)
          .requireSuccess();
      if (!Tasks.waitUntil(
          EmulatedDevice.SETUP_TIMEOUT,
          () ->
              !next.client()
                  .queryRows(groupId, "SELECT 1 FROM turns WHERE marker = ?", marker)
                  .isEmpty())) {
        throw new IllegalStateException(
            next.getName() + " lacks the commits of " + previous.getName());
      }
    }
  }

  private static Statement toStatement(RowOperation operation) {
    return new Statement(operation.getSql(), operation.getParams());
  }
}
