package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.internal.engine.EngineTransaction;
import app.dunhollow.db.replication.fleet.FleetCredential;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Devices update their app, and so call one named migration, at random times between writes,
 * partitions, crashes and joins. In the end, each must show the result of exactly one run.
 */
final class NamedMigrationCheck {
  /** {@link DeviceView} omits these tables, which change without a write of the ledger. */
  static final String TABLE_PREFIX = "named_";

  private static final List<SqlStatement> MIGRATION =
      SqlStatement.splitScript(
              """
          ALTER TABLE named_tasks ADD COLUMN minutes INTEGER;
          UPDATE named_tasks SET minutes = hours * 60;
          CREATE TABLE named_copies (id INTEGER PRIMARY KEY, task_id INTEGER);
          INSERT INTO named_copies (task_id) SELECT id FROM named_tasks;
          UPDATE named_totals SET total = total + 45""")
          .stream()
          .map(SqlStatement::of)
          .toList();

  private final World world;
  private final Choices choices;
  private final NetworkFaults network;
  private final ProbeGroup probe;
  private final List<DeviceReplica> devices = new ArrayList<>();
  private final Set<DeviceReplica> updatedDevices = new HashSet<>();
  private final Map<Long, DeviceReplica> authorsByTask = new TreeMap<>();
  private final Map<Long, Long> expectedMinutes = new TreeMap<>();

  NamedMigrationCheck(World world, Choices choices, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    network = new NetworkFaults(world);
    probe = new ProbeGroup(world, choices, fleet);
  }

  void runScenario() {
    devices.add(probe.founder);
    // A counter's conversion in place needs it, and the hosts may not have reported yet.
    probe.founder.getReplica().ensureFeatureLevel(2, "The migration");
    runStatements(
        probe.founder,
        "CREATE TABLE named_tasks (id INTEGER PRIMARY KEY, hours INTEGER)",
        "CREATE TABLE named_totals (id INTEGER PRIMARY KEY, total INTEGER COUNTER DEFAULT 0)",
        "INSERT INTO named_totals VALUES (1, 5)");
    addDevice();
    for (int stepCount = choices.drawInt(10, 40); stepCount > 0; stepCount--) {
      runStep(choices.pickOne(devices));
      world.scheduler.advanceTime(choices.drawLogUniform(3_000));
    }
    devices.forEach(this::updateApp);
    addDevice();
    for (DeviceReplica device : devices) {
      Invariant.MIGRATION_RUNS_ONCE.check(
          world.scheduler.runUntil(() -> hasOneResult(device), ProbeGroup.TIMEOUT_MILLIS),
          () -> device + " shows " + readResult(device) + ", expected " + getExpectedResult());
    }
    // A further run must not add anything either.
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    for (DeviceReplica device : devices) {
      Invariant.MIGRATION_RUNS_ONCE.check(
          hasOneResult(device), () -> device + " has changed its result to " + readResult(device));
    }
  }

  private void runStep(DeviceReplica device) {
    switch (choices.drawInt(0, 11)) {
      case 0, 1 -> network.cutOffMachines(List.of(device.machine));
      case 2 -> network.healNetwork();
      case 3 -> {
        device.machine.crash();
        device.machine.recover();
      }
      case 4, 5 -> updateApp(device);
      case 6 -> {
        if (devices.size() < 4) {
          addDevice();
        }
      }
      case 7, 8 -> editOwnTask(device);
      default -> insertTask(device);
    }
  }

  private void addDevice() {
    network.healNetwork();
    DeviceReplica joiner = probe.startJoin(probe.createInvitation(3_600_000));
    probe.waitUntil(Invariant.JOIN_COMPLETES, joiner, "a member", joiner::isMember);
    devices.add(joiner);
  }

  private void updateApp(DeviceReplica device) {
    world.trace.logEvent(device + " calls the named migration");
    runTransaction(
        device,
        transaction ->
            world.trace.countStateIf(
                transaction.runMigration("minutes", MIGRATION) && !updatedDevices.isEmpty(),
                RareState.NAMED_MIGRATION_REPEATED));
    updatedDevices.add(device);
  }

  private void insertTask(DeviceReplica device) {
    long id = expectedMinutes.size() + 1L;
    if (knowsMigration(device)) {
      runStatements(
          device,
          "INSERT INTO named_tasks (id, minutes) VALUES (%d, %d)".formatted(id, 60 * id),
          "INSERT INTO named_copies (task_id) VALUES (%d)".formatted(id));
    } else {
      runStatements(device, "INSERT INTO named_tasks VALUES (%d, %d)".formatted(id, id));
    }
    authorsByTask.put(id, device);
    expectedMinutes.put(id, 60 * id);
  }

  /** Only its author edits a task, so that the last edit must win. */
  private void editOwnTask(DeviceReplica device) {
    choices
        .pickMatching(
            List.copyOf(authorsByTask.keySet()), id -> device.equals(authorsByTask.get(id)))
        .ifPresent(
            id -> {
              long hours = choices.drawInt(100, 100_000);
              String assignment =
                  knowsMigration(device) ? "minutes = " + 60 * hours : "hours = " + hours;
              runStatements(device, "UPDATE named_tasks SET " + assignment + " WHERE id = " + id);
              expectedMinutes.put(id, 60 * hours);
            });
  }

  /** A device without declarations knows each migration that it has received. */
  private static boolean knowsMigration(DeviceReplica device) {
    return device.getDatabase().hasTable("named_copies");
  }

  private boolean hasOneResult(DeviceReplica device) {
    return readResult(device).equals(getExpectedResult());
  }

  private String getExpectedResult() {
    List<String> tasks = new ArrayList<>();
    expectedMinutes.forEach((id, minutes) -> tasks.add(id + ":" + minutes + "x1"));
    return "50 " + String.join(",", tasks);
  }

  /** Returns the counter, and the id, minutes and number of copies of each task. */
  private static String readResult(DeviceReplica device) {
    return knowsMigration(device)
        ? device
            .getDatabase()
            .queryText(
                """
                SELECT total || ' ' || (
                  SELECT ifnull(group_concat(id || ':' || ifnull(minutes, 'NULL') || 'x'
                    || (SELECT count(*) FROM named_copies WHERE task_id = task.id), ',' ORDER BY id), '')
                  FROM named_tasks AS task)
                FROM named_totals""")
        : "no migration";
  }

  private void runStatements(DeviceReplica device, String... statements) {
    world.trace.logEvent(device + " runs " + List.of(statements));
    runTransaction(device, transaction -> List.of(statements).forEach(transaction::execute));
  }

  private void runTransaction(DeviceReplica device, Consumer<EngineTransaction> body) {
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    device
        .machine
        .getRuntime()
        .runTask(() -> outcomes.add(device.getDatabase().getEngine().runTransaction(null, body)));
    world.scheduler.advanceTime(0);
    Invariant.WRITABLE_ONCE_SYNCED.check(
        outcomes.size() == 1
            && outcomes.get(0).isDone()
            && !outcomes.get(0).isCompletedExceptionally(),
        () -> device + " did not acknowledge a transaction: " + outcomes);
  }
}
