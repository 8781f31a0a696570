package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.TestDevices;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a demoted admin can do to SQL tables. It is isolated during its demotion, so it sends the
 * same entries as a modified client that ignores the demotion.
 */
class FormerAdminTest {
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE chores (id TEXT PRIMARY KEY, title TEXT)",
          "CREATE INDEX chores_title ON chores (title)",
          "CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB)",
          "CREATE VIEW note_ids AS SELECT id FROM notes");

  @TempDir Path directory;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private long wallOffsetMillis;
  private final Map<MachineId, Long> clockErrorsMillis = new HashMap<>();
  private final Environment environment = new Environment(scheduler, new Random(1), scheduler);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());
  private final Map<GroupEngine, VirtualTransport> transports = new LinkedHashMap<>();
  private Founding founding;
  private GroupEngine founder;
  private GroupEngine admin;
  private GroupEngine writer;

  @BeforeEach
  void foundGroup() {
    Identity founderKey = Identity.generate(environment.random());
    founding =
        Founding.create(
            founderKey, List.of(Address.parse("device-0:1")), null, environment.random());
    founder = createEngine(founderKey);
    founder.foundGroup(founding, "Home", SCHEMA);
    addSnapshotRow("first");
    admin = joinGroup(Role.ADMIN);
    writer = joinGroup(Role.WRITER);
  }

  @AfterEach
  void closeEngines() {
    transports.keySet().forEach(GroupEngine::close);
  }

  @Test
  void dropAfterTheDemotionHasNoEffectInACommitOrASnapshot() {
    List<String> expectedSchema = founder.getReader().getSchema();
    network.isolateMachine(transports.get(founder));
    demoteAdmin();
    execute(admin, null, "DROP TABLE chores");
    execute(admin, null, "DROP VIEW note_ids");
    execute(admin, null, "INSERT INTO notes (id) VALUES ('later')");
    assertThat(writer.getReader().getTableNames()).containsExactly("notes");

    network.healAllLinks();
    scheduler.advanceTime(30_000);
    addSnapshotRow("second");
    joinGroup(Role.READER);
    execute(admin, null, "INSERT INTO chores (id) VALUES ('cook')");

    for (GroupEngine device : transports.keySet()) {
      assertThat(device.getReader().getSchema()).isEqualTo(expectedSchema);
      assertThat(queryIds(device, "note_ids")).containsExactly("first", "later", "second");
      assertThat(queryIds(device, "chores")).containsExactly("cook");
      assertThat(device.getReader().getConflicts()).isEmpty();
    }
  }

  @Test
  void voidDropRestoresRows() {
    execute(writer, null, "INSERT INTO chores (id) VALUES ('cook')");
    network.isolateMachine(transports.get(founder));
    demoteAdmin();
    execute(admin, null, "INSERT INTO chores (id) VALUES ('shop')");
    execute(admin, null, "DROP TABLE chores");
    assertThat(writer.getReader().getTableNames()).containsExactly("notes");

    network.healAllLinks();
    scheduler.advanceTime(30_000);

    for (GroupEngine device : transports.keySet()) {
      assertThat(queryIds(device, "chores")).containsExactly("cook", "shop");
    }
  }

  @Test
  void droppedRowsReachAJoinerAndArePurgedAfterTheirRetention() {
    execute(
        writer,
        null,
        "WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 1500) INSERT INTO chores SELECT n, 'title' FROM numbers");
    ByteString tableId = writer.getReader().getCatalog().getTable("chores").getId();
    execute(admin, null, "DROP TABLE chores");
    execute(founder, null, "INSERT INTO notes VALUES ('second', randomblob(200000))");
    joinGroup(Role.READER);

    for (int expectedRowCount : List.of(1500, 0)) {
      wallOffsetMillis += Duration.ofDays(16).toMillis();
      execute(founder, null, "INSERT INTO notes (id) VALUES (uuid())");
      for (GroupEngine device : transports.keySet()) {
        assertThat(countRetainedRows(device, tableId)).isEqualTo(expectedRowCount);
        assertThat(device.getReader().getTableNames()).containsExactly("notes");
        assertThat(device.getReader().getConflicts()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 31", "-31, 0"})
  void clockJumpOfOneDeviceDoesNotPurgeAVoidDrop(int initialErrorDays, int laterErrorDays) {
    MachineId adminId = MachineId.parse(admin.getStatus().deviceId());
    execute(writer, null, "INSERT INTO chores (id) VALUES ('cook')");
    network.isolateMachine(transports.get(founder));
    demoteAdmin();
    clockErrorsMillis.put(adminId, Duration.ofDays(initialErrorDays).toMillis());
    execute(admin, null, "DROP TABLE chores");
    clockErrorsMillis.put(adminId, Duration.ofDays(laterErrorDays).toMillis());
    execute(admin, null, "INSERT INTO notes (id) VALUES ('later')");

    network.healAllLinks();
    scheduler.advanceTime(30_000);

    for (GroupEngine device : transports.keySet()) {
      assertThat(queryIds(device, "chores")).containsExactly("cook");
    }
  }

  @Test
  void anotherAdminsDropDoesNotAuthorizeAVoidOne() {
    network.isolateMachine(transports.get(founder));
    demoteAdmin();
    execute(admin, null, "DROP TABLE chores");
    network.healAllLinks();
    scheduler.advanceTime(30_000);

    execute(founder, null, "DROP TABLE notes");

    assertThat(transports.keySet())
        .allMatch(device -> device.getReader().getTableNames().equals(List.of("chores")));
  }

  @Test
  void dropBeforeTheDemotionStays() {
    execute(admin, null, "DROP TABLE chores");
    demoteAdmin();
    addSnapshotRow("second");
    joinGroup(Role.READER);

    assertThat(transports.keySet())
        .allMatch(device -> device.getReader().getTableNames().equals(List.of("notes")));
  }

  @Test
  void voidDeletionRestoresRowsNameAndIdempotencyKeys() {
    network.isolateMachine(transports.get(founder));
    demoteAdmin();
    execute(writer, "request-1", "INSERT INTO notes (id) VALUES ('offline')");
    admin.getMembership().editMembership(MembershipEditor::createDeletion);
    scheduler.advanceTime(30_000);
    assertThat(writer.getReader().getTableNames()).isEmpty();

    network.healAllLinks();
    scheduler.advanceTime(30_000);
    execute(writer, "request-1", "INSERT INTO notes (id) VALUES ('repeated')");

    for (GroupEngine device : transports.keySet()) {
      assertThat(device.getStatus().state()).isEqualTo(GroupState.WRITABLE);
      assertThat(device.getReader().getGroupName()).isEqualTo("Home");
      assertThat(queryIds(device, "note_ids")).containsExactly("first", "offline");
    }
  }

  @Test
  void onlyAnAdminRotatesTheKey() {
    ByteString firstKeyId = writer.getReplica().getKeyRing().getEncryptionKeyId();
    admin.getMembership().rotateKey();
    execute(admin, null, "INSERT INTO chores (id) VALUES ('cook')");
    demoteAdmin();
    scheduler.advanceTime(30_000);

    assertThat(writer.getReplica().getKeyRing().getEncryptionKeyId())
        .isNotNull()
        .isNotEqualTo(firstKeyId);
    assertThat(queryIds(writer, "chores")).containsExactly("cook");
    assertThatThrownBy(admin.getMembership()::rotateKey)
        .isInstanceOf(PermissionDeniedException.class);
  }

  private static int countRetainedRows(GroupEngine device, ByteString tableId) {
    return device
        .getReader()
        .readCommitted(
            store -> {
              AtomicInteger rowCount = new AtomicInteger();
              store
                  .getRows(tableId)
                  .scanStates((key, state) -> rowCount.addAndGet(state.isVisible() ? 1 : 0));
              return rowCount.get();
            });
  }

  private void demoteAdmin() {
    founder.getMembership().changeRole(admin.getStatus().memberId(), Role.WRITER);
  }

  /** Writes a row that is large enough to make the founder build a snapshot. */
  private void addSnapshotRow(String id) {
    execute(founder, null, "INSERT INTO notes VALUES ('" + id + "', randomblob(40000))");
  }

  private void execute(GroupEngine device, String idempotencyKey, String sql) {
    assertThat(device.runTransaction(idempotencyKey, transaction -> transaction.execute(sql)))
        .isCompleted();
    scheduler.advanceTime(30_000);
  }

  private static List<Object> queryIds(GroupEngine device, String table) {
    return TestDevices.getFirstColumn(
        device
            .getReader()
            .runQuery(new SqlStatement("SELECT id FROM " + table + " ORDER BY id", List.of())));
  }

  private GroupEngine joinGroup(Role role) {
    GroupEngine joiner = createEngine(Identity.generate(environment.random()));
    joiner.joinGroup(
        Invitation.parse(
            founder
                .getMembership()
                .createInvitation(InvitationOptions.DEFAULT.withRole(role))
                .text()));
    scheduler.advanceTime(30_000);
    return joiner;
  }

  private GroupEngine createEngine(Identity key) {
    VirtualTransport transport =
        network.attach(key.getId(), List.of(Address.parse("device-" + transports.size() + ":1")));
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            return scheduler.getWallMillis()
                + wallOffsetMillis
                + clockErrorsMillis.getOrDefault(key.getId(), 0L);
          }

          @Override
          public long getMonotonicMillis() {
            return scheduler.getMonotonicMillis();
          }
        };
    Machine machine =
        new Machine(
            key,
            new Environment(clock, environment.random(), scheduler),
            transport.startProcess(key, environment));
    GroupEngine engine =
        new GroupEngine(
            machine,
            founding.getGroupId(),
            directory.resolve(key.getId() + ".db"),
            store -> store,
            EngineListener.NONE);
    machine.network().acceptStreams(new ReplicaRouter(groupId -> engine.getReplica()));
    transports.put(engine, transport);
    return engine;
  }
}
