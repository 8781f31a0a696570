package app.dunhollow.db;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of this device's {@link Account}.
 *
 * @param state whether the device belongs to an account
 * @param hosted whether hosts store the account, or in state NONE would store a new one; otherwise
 *     a restore needs one of its devices online
 * @param synced whether every change of the account has reached all groups and their hosts
 * @param deviceIds the account's devices, and every other device that acts as its member in a group
 * @param pendingGroupIds the groups that are still arriving, or that lack a change of the account
 * @param uncoveredGroupIds the groups that the key does not restore yet: they are below feature
 *     level 2, or this device awaits a confirmation there
 * @param lastError why a restore, link or removal has failed or cannot continue, if so
 */
public record AccountStatus(
    AccountState state,
    boolean hosted,
    boolean synced,
    List<String> deviceIds,
    List<String> pendingGroupIds,
    List<String> uncoveredGroupIds,
    @Nullable SyncError lastError) {
  /** The code of a {@link #lastError} that {@link Account#restore} on this device ends. */
  public static final String KEY_REQUIRED = "ACCOUNT_KEY_REQUIRED";

  /** Copies the lists. */
  public AccountStatus {
    deviceIds = List.copyOf(deviceIds);
    pendingGroupIds = List.copyOf(pendingGroupIds);
    uncoveredGroupIds = List.copyOf(uncoveredGroupIds);
  }
}
