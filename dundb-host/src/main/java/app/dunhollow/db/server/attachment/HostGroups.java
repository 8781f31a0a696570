package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import java.util.List;
import java.util.function.Consumer;

/** What a host's attachments need from its logs and its fleet. Thread-safe. */
public interface HostGroups {
  /**
   * What the stored control records say about one peer.
   *
   * @param isHost whether it is a present or former host of the group
   * @param quotaBytes what the log leaves of the quota
   * @param hosts the group's present hosts
   */
  record Access(
      boolean isMember, boolean canUpload, boolean isHost, long quotaBytes, List<Endpoint> hosts) {
    /** For a group that this host does not store, or cannot serve now. */
    public static final Access NONE = new Access(false, false, false, 0, List.of());
  }

  /**
   * What the store says about a group, without loading it.
   *
   * @param isErased whether its deletion is final
   * @param isBlocked whether the operator refuses its devices
   */
  record StoredState(
      AttachmentSweep sweep, long sweptAtMillis, boolean isErased, boolean isBlocked) {}

  /**
   * Passes the result to {@code callback} on the group's executor, so that must not block.
   *
   * @param uploads whether {@link Access#canUpload} matters
   */
  void checkAccess(GroupId groupId, MachineId peer, boolean uploads, Consumer<Access> callback);

  /** May block on a read. */
  StoredState readState(GroupId groupId);

  /** The size of the group's attachments has changed. May block. */
  void updateUsage(GroupId groupId);

  HostList getHostList();

  /** Returns whether {@code machine} is listed, or is being drained. */
  boolean isFleetHost(MachineId machine);

  boolean isReachable(MachineId host);
}
