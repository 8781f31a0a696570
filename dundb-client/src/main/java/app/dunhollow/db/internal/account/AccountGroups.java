package app.dunhollow.db.internal.account;

import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The groups of one device, its account's directory included. The simulator has its own. */
public interface AccountGroups {
  /** Omits the unreadable groups. */
  List<GroupId> listGroupIds();

  /** Returns null if the group is absent or unreadable. */
  @Nullable GroupStatus findStatus(GroupId groupId);

  /** Returns null unless the group is open. Does not block. */
  @Nullable GroupEngine findOpenEngine(GroupId groupId);

  /** Opens the group if it is dormant. */
  <T extends @Nullable Object> T callEngine(GroupId groupId, Function<GroupEngine, T> action);

  /** See {@link GroupEngine#requestExchange}. */
  Supplier<GroupStatus> requestExchange(GroupId groupId);

  /** Returns the hosts of the groups that this device founds, or null. */
  @Nullable HostList findFleet();

  /** Returns the founding record of a new group with {@code recoveryKey}. */
  Founding createFounding(MachineId recoveryKey);

  void foundGroup(Founding founding, String name, List<String> schema);

  /** {@code startsPaused} applies only to a group that is absent. */
  void joinGroup(Invitation invitation, boolean startsPaused);

  /** See {@code Replica.setPaused}. No effect if the group is absent. Does not block. */
  void setPaused(GroupId groupId, boolean paused);

  /** Gives this device a new key, to which each group then switches as after a restored backup. */
  void addDeviceKey();

  /** Deletes the group's files, whatever they hold. No effect if it is absent. */
  void eraseGroup(GroupId groupId);
}
