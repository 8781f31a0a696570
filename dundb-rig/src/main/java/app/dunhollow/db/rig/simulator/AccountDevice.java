package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.internal.account.AccountCommands;
import app.dunhollow.db.internal.account.AccountGroups;
import app.dunhollow.db.internal.account.AccountStore;
import app.dunhollow.db.internal.account.AccountSync;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.wire.AccountFile;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.GroupDatabase;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A simulated device that runs the production logic of accounts, and owns its groups' engines. */
final class AccountDevice implements AccountGroups {
  private static final int PASS_DELAY_MILLIS = 20;

  private record OpenGroup(GroupEngine engine, GroupDatabase database) {}

  final SimulatedDevice device;

  private final World world;
  private final @Nullable FleetCredential fleet;
  private final Map<GroupId, Path> files = new LinkedHashMap<>();
  private final Map<GroupId, OpenGroup> openGroups = new LinkedHashMap<>();
  private AccountFile storedFile = AccountFile.getDefaultInstance();
  private @Nullable Machine machine;
  private @Nullable AccountStore store;
  private @Nullable AccountSync sync;
  private Cancellable timer = () -> {};
  private boolean passQueued;
  private int fileCount;

  /** Starts a new device. */
  AccountDevice(World world, @Nullable FleetCredential fleet) {
    this.world = world;
    this.fleet = fleet;
    device =
        SimulatedDevice.create(
            world, world.generateIdentity(), SimulatedDevice.Backup.createEmpty());
    device.account = this;
    device.start();
  }

  void startProcess(Machine process) {
    machine = process;
    passQueued = false;
    store =
        new AccountStore(
            storedFile,
            file -> device.runCommit(file.toByteString().hashCode(), () -> storedFile = file));
    sync = new AccountSync(process, this, store);
    process
        .network()
        .acceptStreams(
            new ReplicaRouter(
                groupId ->
                    openGroups.containsKey(groupId) ? getEngine(groupId).getReplica() : null));
    for (GroupId groupId : List.copyOf(files.keySet())) {
      GroupEngine engine = openEngine(groupId);
      engine.getReplica().setPaused(store.isDirectory(groupId));
      if (!engine.resumeGroup()) {
        eraseGroup(groupId);
      }
    }
    requestPass();
  }

  void closeFiles() {
    openGroups.values().forEach(group -> group.database().close());
    openGroups.clear();
  }

  MachineId getId() {
    return device.getId();
  }

  AccountSync getSync() {
    return requireNonNull(sync);
  }

  AccountStatus getStatus() {
    return getSync().getStatus();
  }

  /** Runs {@code command} between two passes, as a call of the app does. */
  <T> T callCommand(Function<AccountCommands, T> command) {
    runPass();
    T result =
        command.apply(
            new AccountCommands(requireNonNull(machine), this, requireNonNull(store), getSync()));
    runPass();
    return result;
  }

  void runCommand(Consumer<AccountCommands> command) {
    callCommand(
        commands -> {
          command.accept(commands);
          return command;
        });
  }

  void requestAccountExchange() {
    getSync().requestExchange();
    runPass();
  }

  GroupEngine getEngine(GroupId groupId) {
    return requireNonNull(openGroups.get(groupId)).engine();
  }

  /** Returns the ids of the stored control records that register an account key. */
  List<ByteString> listRegistrationIds(GroupId groupId) {
    RecordStore records = new RecordStore(requireNonNull(openGroups.get(groupId)).database());
    return records.readMessages(RecordType.CONTROL, 0, Long.MAX_VALUE, LogRecord.parser()).stream()
        .filter(
            item -> {
              SignedEntry entry =
                  RefusedInputException.parseInput(SignedEntry.parser(), item.getEntry());
              return RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload())
                  .hasAccountKey();
            })
        .map(item -> item.getHash().substring(0, 20))
        .toList();
  }

  /** Returns the groups other than directories. */
  Set<GroupId> listVisibleGroupIds() {
    Set<GroupId> groupIds = new LinkedHashSet<>(openGroups.keySet());
    groupIds.removeIf(requireNonNull(store)::isDirectory);
    return groupIds;
  }

  boolean storesAccountKey() {
    return !storedFile.getEncryptedKey().isEmpty();
  }

  @Override
  public List<GroupId> listGroupIds() {
    return List.copyOf(openGroups.keySet());
  }

  @Override
  public @Nullable GroupStatus findStatus(GroupId groupId) {
    return openGroups.containsKey(groupId) ? getEngine(groupId).getStatus() : null;
  }

  @Override
  public @Nullable GroupEngine findOpenEngine(GroupId groupId) {
    return openGroups.containsKey(groupId) ? getEngine(groupId) : null;
  }

  @Override
  public <T extends @Nullable Object> T callEngine(
      GroupId groupId, Function<GroupEngine, T> action) {
    return action.apply(getEngine(groupId));
  }

  @Override
  public Supplier<GroupStatus> requestExchange(GroupId groupId) {
    return getEngine(groupId).requestExchange(/* needsMajority= */ false);
  }

  @Override
  public @Nullable HostList findFleet() {
    return fleet == null ? null : fleet.getHostList();
  }

  @Override
  public Founding createFounding(MachineId recoveryKey) {
    return createFounding(fleet, recoveryKey);
  }

  Founding createFounding(@Nullable FleetCredential hosting, @Nullable MachineId recoveryKey) {
    Machine process = requireNonNull(machine);
    Founding founding =
        Founding.create(
            process.identity(),
            device.transport.getLocalAddresses(),
            hosting,
            recoveryKey,
            process.environment().random());
    world.groups.add(new SimulatedGroup(world, world.choices, founding));
    return founding;
  }

  @Override
  public void foundGroup(Founding founding, String name, List<String> schema) {
    openEngine(founding.getGroupId()).foundGroup(founding, name, schema);
  }

  @Override
  public void joinGroup(Invitation invitation, boolean startsPaused) {
    GroupId groupId = invitation.getGroupId();
    world.trace.logEvent(this + " redeems " + invitation);
    if (!openGroups.containsKey(groupId)) {
      openEngine(groupId).getReplica().setPaused(startsPaused);
    }
    getEngine(groupId).joinGroup(invitation);
  }

  @Override
  public void setPaused(GroupId groupId, boolean paused) {
    if (openGroups.containsKey(groupId)) {
      getEngine(groupId).getReplica().setPaused(paused);
    }
  }

  @Override
  public void addDeviceKey() {
    throw new IllegalStateException("The scenario has no copy of " + this);
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    if (openGroups.containsKey(groupId)) {
      world.trace.logEvent(this + " erases group " + groupId);
      getEngine(groupId).close();
      openGroups.remove(groupId);
      files.remove(groupId);
    }
  }

  @Override
  public String toString() {
    return device.toString();
  }

  private GroupEngine openEngine(GroupId groupId) {
    Path file =
        files.computeIfAbsent(
            groupId, id -> device.directory.resolve("account" + fileCount++ + ".db"));
    AtomicReference<GroupStore> database = new AtomicReference<>();
    Runnable listener =
        () -> {
          if (getSync().needsPass(groupId)) {
            requestPass();
          }
        };
    GroupEngine engine =
        new GroupEngine(
            requireNonNull(machine),
            groupId,
            file,
            inner -> {
              database.set(inner);
              return new CrashingStore(inner, device);
            },
            new EngineListener(listener, change -> listener.run()));
    openGroups.put(groupId, new OpenGroup(engine, (GroupDatabase) requireNonNull(database.get())));
    return engine;
  }

  private void requestPass() {
    if (!passQueued) {
      passQueued = true;
      device
          .getRuntime()
          .schedule(
              PASS_DELAY_MILLIS,
              () -> {
                passQueued = false;
                runPass();
              });
    }
  }

  private void runPass() {
    timer.cancel();
    AccountStatus previous = getStatus();
    long nextPassMillis = getSync().runPass();
    if (!getStatus().equals(previous)) {
      world.trace.logEvent(this + " has " + getStatus());
    }
    if (nextPassMillis != Long.MAX_VALUE) {
      timer =
          device
              .getRuntime()
              .schedule(
                  Math.max(0, nextPassMillis - world.scheduler.getMonotonicMillis()),
                  this::requestPass);
    }
  }

  /** Lets {@code machine} crash around a commit. */
  private record CrashingStore(GroupStore store, SimulatedMachine machine) implements GroupStore {
    @Override
    public @Nullable ByteString get(ByteString key) {
      return store.get(key);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      store.scan(startKey, endKey, visitor);
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      machine.runCommit(changes.hashCode(), () -> store.commit(changes));
    }

    @Override
    public boolean hasUncommittedRows() {
      return store.hasUncommittedRows();
    }

    @Override
    public void rollback() {
      store.rollback();
    }
  }
}
