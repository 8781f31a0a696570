package app.dunhollow.db.internal;

import app.dunhollow.db.Account;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.RecoverableGroup;
import app.dunhollow.db.core.attachment.FileAttachmentDisk;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.core.files.RestoreDetector;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.OutOfMemoryRecovery;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.internal.account.AccountRunner;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.internal.files.DeviceKeys;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.internal.files.KeyGenerations;
import app.dunhollow.db.internal.startup.Preloader;
import app.dunhollow.db.internal.transfer.DatabaseImporter;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.RecoveryKey;
import app.dunhollow.db.replication.membership.Founding;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Implements {@link Device}: owns the directory, the threads, the network and the groups. */
public final class DefaultDevice implements Device {
  private static final int DIRECTORY_FORMAT_VERSION = 1;

  /** Attachments leave this much of the disk free. */
  private static final long ROW_RESERVE_BYTES = 64L << 20;

  private final ResourceStack resources = new ResourceStack();

  private final Machine machine;
  private final CallbackExecutors executors;

  private final DeviceNetworks network;
  private final GroupRegistry registry;
  private final DefaultAccount account;

  public DefaultDevice(DeviceOptions options) {
    try {
      DataDirectory directory =
          DataDirectory.open(options.dataDirectory, "device", DIRECTORY_FORMAT_VERSION);
      resources.addResource(directory);

      long restoredAtMillis =
          RestoreDetector.readLossMillis(
              directory.getPath(), /* initialMillis= */ 0, Clock.SYSTEM.getWallMillis());
      resources.addResource(() -> RestoreDetector.recordStop(directory.getPath()));
      GroupFiles files = new GroupFiles(directory.getPath().resolve("groups"));
      List<GroupId> groupIds = files.recoverGroups();
      ThreadPools threadPools = options.threadPools;
      if (threadPools == null) {
        threadPools = new ThreadPools();
        resources.addResource(threadPools);
      }
      executors =
          new CallbackExecutors(
              threadPools::executeCallback, threadPools.getScheduler(), options.listenerExecutor);
      SpeculativeTask<?> libraries =
          Preloader.loadLibraries(
              directory.getPath().resolve("native"), threadPools.getScheduler());
      // After a failure, the extraction must end before the directory is unlocked.
      resources.addResource(libraries::awaitEnd);
      Environment environment = Environment.forProduction(threadPools.getScheduler());
      Identity identity =
          DeviceKeys.loadIdentity(directory.getPath(), options.keyStore, environment.random());
      KeyGenerations keys =
          new KeyGenerations(directory.getPath(), identity, restoredAtMillis, environment.random());
      if (groupIds.isEmpty()) {
        keys.selectListeningKey(Set.of());
      }
      network =
          new DeviceNetworks(
              options,
              keys,
              (key, address) -> new DeviceNetwork(options, address, key, keys.listAliases(key)));
      resources.addResource(network::close);
      machine = network.createMachine(environment).withDiskCreatedAt(restoredAtMillis);
      libraries.getResult();
      AttachmentCache attachments =
          new AttachmentCache(
              new FileAttachmentDisk(directory.getPath().resolve("attachments"), ROW_RESERVE_BYTES),
              options.attachmentCacheBytes,
              environment.scheduler());
      resources.addResource(attachments::close);
      registry = new GroupRegistry(machine, keys, files, attachments, executors, options);
      resources.addResource(registry::close);
      account =
          new DefaultAccount(
              directory.getPath(),
              machine,
              registry,
              () ->
                  new DeviceGroups(
                      registry,
                      key -> createFounding(key, false),
                      () -> network.addKey(keys.addKey(environment.random()))),
              executors);
      resources.addResource(account::close);
      registry.setAccount(account);
      account.loadIfPresent();
      registry.resumeGroups(groupIds);
      if (!machine.keys().isEmpty()) {
        keys.selectListeningKey(listUsedKeys());
        resources.addResource(() -> keys.selectListeningKey(listUsedKeys()));
      }
      network.acceptStreams(registry);
      resources.addResource(OutOfMemoryRecovery.addAction(this::restartSync)::cancel);
      if (groupIds.isEmpty()) {
        Preloader.scheduleWarmUp(environment.scheduler());
      }
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public String getId() {
    return selectNewestUsedKey().identity().getId().toString();
  }

  @Override
  public List<String> getAddresses() {
    List<String> uris = new ArrayList<>();
    network.getAddresses().forEach(address -> uris.add(address.uri()));
    return List.copyOf(uris);
  }

  @Override
  public Account getAccount() {
    return account;
  }

  @Override
  public Group createGroup(String name, List<String> schema) {
    return registry.foundGroup(createFounding(null, true), name, schema, null);
  }

  @Override
  public RecoverableGroup createRecoverableGroup(String name, List<String> schema) {
    RecoveryKey key = RecoveryKey.generate(machine.environment().random());
    Founding founding = createFounding(key.getPublicKey(), true);
    String keyText = key.toInvitation(founding).encode();
    return new RecoverableGroup(registry.foundGroup(founding, name, schema, null), keyText);
  }

  @Override
  public Group importGroup(String name, Path sqliteFile) {
    try (DatabaseImporter importer = new DatabaseImporter(sqliteFile, machine.environment())) {
      List<String> schema = importer.readSchema();
      return registry.foundGroup(
          createFounding(null, importer.hasLocalDateTimeText()),
          name,
          List.of(),
          engine -> importer.copyDatabase(engine, schema));
    }
  }

  @Override
  public Group joinGroup(String invitation) {
    Preloader.cancelWarmUp();
    Invitation parsed = Invitation.parse(invitation);
    AccountRunner runner = account.findRunner();
    if (runner != null) {
      runner.cancelErasure(parsed.getGroupId());
    }
    registry.prioritizeGroup(parsed.getGroupId());
    return registry.joinGroup(parsed, /* startsPaused= */ false);
  }

  @Override
  public List<Group> getGroups() {
    return List.copyOf(
        registry.getGroups().stream().filter(registry::isVisible).collect(Collectors.toList()));
  }

  @Override
  public Group getGroup(String groupId) {
    DefaultGroup group;
    try {
      GroupId id = GroupId.parse(groupId);
      registry.prioritizeGroup(id);
      group = registry.findGroup(id);
    } catch (IllegalArgumentException e) {
      throw new NotFoundException("groupId is not the id of a group", e);
    }
    if (group == null || !registry.isVisible(group)) {
      throw new NotFoundException("This device has no such group: groupId=" + groupId);
    }
    return group;
  }

  @Override
  public List<String> getUnreadableGroupIds() {
    return List.copyOf(registry.getUnreadableGroupIds());
  }

  @Override
  public void forgetUnreadableGroup(String groupId) {
    registry.forgetUnreadableGroup(groupId);
  }

  @Override
  public void setForeground(boolean foreground) {
    network.setForeground(foreground);
    if (foreground) {
      registry.requestExchanges();
    }
  }

  @Override
  public boolean syncOnce(Duration timeout) {
    return syncOnceAsync(timeout).join();
  }

  @Override
  public CompletableFuture<Boolean> syncOnceAsync(Duration timeout) {
    registry.checkOpen();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Cancellable foregroundRequest = network.requestForeground();
    Cancellable timer =
        machine
            .environment()
            .scheduler()
            .schedule(
                Arguments.toMillis(timeout),
                () -> executors.background().execute(() -> result.complete(false)));
    // The list of the groups waits for those that are still opening.
    AccountRunner runner = account.findRunner();
    CompletableFuture<?> accountSynced =
        runner == null ? CompletableFuture.completedFuture(null) : runner.whenIdle();
    var unusedSync =
        accountSynced.whenCompleteAsync(
            (status, failure) -> awaitGroupsSynced(result), executors.background());
    var unusedCleanup =
        result.whenComplete(
            (synced, failure) -> {
              timer.cancel();
              accountSynced.cancel(false);
              foregroundRequest.cancel();
            });
    return result;
  }

  @Override
  public void setPushToken(String token) {
    registry.checkOpen();
    registry.getPushToken().setToken(token);
  }

  @Override
  public void deletePushToken() {
    registry.checkOpen();
    registry.getPushToken().deleteToken();
  }

  @Override
  public void notifyNetworkChanged() {
    network.notifyNetworkChanged();
    registry.notifyNetworkChanged();
  }

  @Override
  public void close() {
    registry.checkNoOpenTransaction();
    Preloader.cancelWarmUp();
    resources.close();
  }

  @Override
  public String toString() {
    return "Device[" + getId() + "]";
  }

  private void restartSync() {
    // A pool replaces a thread that has died only at its next task.
    machine.environment().scheduler().schedule(0, () -> {});
    machine.environment().scheduler().executeInBackground(() -> {});
    network.reset();
    registry.reloadReplicas();
  }

  /** Returns the keys under which this device is a member of a group, or is joining one. */
  private Set<MachineId> listUsedKeys() {
    return registry.getGroups().stream()
        .filter(group -> !DefaultGroup.isExcluded(group.getStatus()))
        .map(group -> group.getHolder().getDeviceId())
        .collect(Collectors.toSet());
  }

  private Machine selectNewestUsedKey() {
    return machine.keys().stream()
        .map(key -> key.getIdentity().getId())
        .filter(
            id ->
                registry.getGroups().stream()
                    .anyMatch(group -> group.getHolder().getDeviceId().equals(id)))
        .reduce((older, newer) -> newer)
        .map(machine::selectKey)
        .orElseGet(machine::selectFoundingKey);
  }

  /** Completes {@code result}, and ends the waits when it completes in another way. */
  private void awaitGroupsSynced(CompletableFuture<Boolean> result) {
    boolean allGroupsOpen = registry.getUnreadableGroupIds().isEmpty();
    CompletableFuture<?>[] waits =
        registry.getGroups().stream()
            .filter(registry::isVisible)
            .map(DefaultGroup::whenSynced)
            .toArray(CompletableFuture<?>[]::new);
    var unusedSync =
        CompletableFuture.allOf(waits)
            .thenCompose(synced -> registry.getPushToken().whenRegistered(result))
            .handle(
                (ignored, failure) ->
                    result.complete(failure == null && allGroupsOpen && !registry.isClosed()));
    var unusedCleanup =
        result.whenComplete(
            (synced, failure) -> Arrays.asList(waits).forEach(wait -> wait.cancel(false)));
  }

  private Founding createFounding(
      @Nullable MachineId recoveryKey, boolean allowsLocalDateTimeText) {
    Preloader.cancelWarmUp();
    Machine founder = machine.selectFoundingKey();
    return Arguments.parseArgument(
        "fleet",
        () ->
            Founding.create(
                founder.identity(),
                founder.network().getLocalAddresses(),
                registry.getFleet(),
                recoveryKey,
                allowsLocalDateTimeText && machine.features().getAllowedLevel() >= 2,
                machine.environment().random()));
  }
}
