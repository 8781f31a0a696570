package app.dunhollow.db;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The join and sync status of one group on this device.
 *
 * @param groupId the group
 * @param deviceId this device
 * @param memberId null until the device is admitted
 * @param state what the device may do
 * @param tablesTotal the tables in the group; null while unknown
 * @param tablesSynced the tables that have arrived completely
 * @param bytesReceived the progress of the join
 * @param bytesTotal the size of the join; null while unknown
 * @param connectedPeerCount the connected hosts and members
 * @param caughtUp whether the device is connected and holds all that its peers have announced
 * @param lastSyncedAt the latest time for which the device is certain to hold all that a peer held;
 *     null if there is none
 * @param unreplicatedCommitCount the device's own commits that no other machine has stored
 * @param replicated whether a majority of the group's hosts, or one other writer if it has no
 *     hosts, has stored all that this device has to send
 * @param lastError the latest failure of the join or of sync, if any
 * @param featureLevel which stored formats and features the group may use; null until the join ends
 * @param outdatedDeviceIds the devices that need an upgrade, or whose app caps the level below this
 *     release's highest
 * @param outdatedHostIds the same for the hosts, as far as the present connections show it
 */
public record GroupStatus(
    String groupId,
    String deviceId,
    @Nullable String memberId,
    GroupState state,
    @Nullable Integer tablesTotal,
    int tablesSynced,
    long bytesReceived,
    @Nullable Long bytesTotal,
    int connectedPeerCount,
    boolean caughtUp,
    @Nullable Instant lastSyncedAt,
    long unreplicatedCommitCount,
    boolean replicated,
    @Nullable SyncError lastError,
    @Nullable Integer featureLevel,
    List<String> outdatedDeviceIds,
    List<String> outdatedHostIds) {
  /** Copies the lists. */
  public GroupStatus {
    outdatedDeviceIds = List.copyOf(outdatedDeviceIds);
    outdatedHostIds = List.copyOf(outdatedHostIds);
  }
}
