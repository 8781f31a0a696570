package app.dunhollow.db.internal;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.internal.account.AccountGroups;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.GroupLock;
import app.dunhollow.db.internal.startup.Preloader;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The groups of a {@link GroupRegistry}, as its account uses them. */
final class DeviceGroups implements AccountGroups {
  private final GroupRegistry registry;
  private final Function<MachineId, Founding> foundingFactory;
  private final Runnable keyGenerator;

  DeviceGroups(
      GroupRegistry registry,
      Function<MachineId, Founding> foundingFactory,
      Runnable keyGenerator) {
    this.keyGenerator = keyGenerator;
    this.registry = registry;
    this.foundingFactory = foundingFactory;
  }

  @Override
  public List<GroupId> listGroupIds() {
    return registry.getGroups().stream()
        .map(group -> group.getHolder().getGroupId())
        .collect(toList());
  }

  @Override
  public @Nullable GroupStatus findStatus(GroupId groupId) {
    DefaultGroup group = registry.findListedGroup(groupId);
    if (group == null) {
      return null;
    }
    group.getHolder().ensureLoaded();
    return group.getHolder().isAvailable() ? group.getStatus() : null;
  }

  @Override
  public @Nullable GroupEngine findOpenEngine(GroupId groupId) {
    DefaultGroup group = registry.findListedGroup(groupId);
    return group == null ? null : group.getHolder().findEngine();
  }

  @Override
  public <T extends @Nullable Object> T callEngine(
      GroupId groupId, Function<GroupEngine, T> action) {
    return getHolder(groupId).call(action);
  }

  @Override
  public Supplier<GroupStatus> requestExchange(GroupId groupId) {
    return getHolder(groupId).requestExchange(/* needsMajority= */ false);
  }

  @Override
  public @Nullable HostList findFleet() {
    FleetCredential fleet = registry.getFleet();
    return fleet == null ? null : fleet.getHostList();
  }

  @Override
  public Founding createFounding(MachineId recoveryKey) {
    return foundingFactory.apply(recoveryKey);
  }

  @Override
  public void foundGroup(Founding founding, String name, List<String> schema) {
    registry.foundGroup(founding, name, schema, null);
  }

  @Override
  public void joinGroup(Invitation invitation, boolean startsPaused) {
    Preloader.cancelWarmUp();
    registry.joinGroup(invitation, startsPaused);
  }

  @Override
  public void setPaused(GroupId groupId, boolean paused) {
    DefaultGroup group = registry.findListedGroup(groupId);
    if (group != null) {
      group.getHolder().setPaused(paused);
    }
  }

  @Override
  public void addDeviceKey() {
    keyGenerator.run();
    registry.reloadAllGroups();
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    DefaultGroup group = registry.findListedGroup(groupId);
    if (group != null) {
      registry.deleteGroup(group);
    }
  }

  private EngineHolder getHolder(GroupId groupId) {
    DefaultGroup group = registry.findListedGroup(groupId);
    if (group == null) {
      throw GroupLock.createClosedException(groupId);
    }
    return group.getHolder();
  }
}
