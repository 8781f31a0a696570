package app.dunhollow.db;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One person's devices and groups. Its key restores all groups on a new device, with the same
 * member ids and roles, and every device of the account gets the groups that another one founds or
 * joins. A device has at most one account. All methods are thread-safe.
 */
public interface Account {
  /**
   * Creates an account for the present and later groups of this device, and stores it on the
   * device's fleet.
   *
   * @return the account key, which no device keeps. Show it to the user once.
   * @throws app.dunhollow.db.error.InvalidRequestException if the device has an account, or has
   *     neither a fleet nor an address
   */
  String create();

  /**
   * Adds this device to the account of {@code accountKey}. Returns once that is on disk, also
   * offline. The groups then appear in {@link Device#getGroups}, each behind its own gate. On a
   * device of that account, it also returns the groups that the device has forgotten.
   *
   * @throws app.dunhollow.db.error.InvalidInvitationException if the text is damaged
   * @throws app.dunhollow.db.error.InvalidRequestException if the device has another account
   */
  void restore(String accountKey);

  /** Returns a code with which one device can {@link #link} itself within 15 minutes. */
  String createLinkCode();

  /** Like {@link #restore}, with the result of {@link #createLinkCode} on another device. */
  void link(String linkCode);

  /**
   * Replaces the account key in the account and in every group, and waits up to 10 s for that.
   * Devices that the present key has restored stay; see {@link AccountStatus#deviceIds}.
   *
   * @return the new key. Keep both until the status is synced.
   * @throws app.dunhollow.db.error.PermissionDeniedException if {@code presentKey} is not the key
   * @throws app.dunhollow.db.error.BusyException if the account's hosts are unreachable
   */
  String replaceKey(String presentKey);

  /**
   * Removes another device from the account and from every group, together with the devices that it
   * has linked to single groups, and any device of which it is a restored backup. If that is this
   * one, it gets a new id. The order is on disk when the call returns, also offline; the call waits
   * up to 10 s for its effect. The device erases its groups if it connects.
   *
   * @return the ids of the devices that have been removed so far
   * @throws app.dunhollow.db.error.PermissionDeniedException if the account key has restored that
   *     device after this one; call {@link #restore} on this device first
   */
  List<String> removeDevice(String deviceId);

  /**
   * Ends this device's part in the account, so that it can create or join another. It keeps its
   * groups, and the account key still restores them for as long as this device is in them.
   */
  void detach();

  AccountStatus getStatus();

  /**
   * Syncs the account, and returns the first status that is synced, needs the key or is neither
   * joining nor active, or the present one after {@code timeout}.
   */
  AccountStatus awaitSynced(Duration timeout);

  /** The non-blocking form of {@link #awaitSynced}. */
  CompletableFuture<AccountStatus> whenSynced();
}
