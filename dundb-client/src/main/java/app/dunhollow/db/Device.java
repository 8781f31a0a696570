package app.dunhollow.db;

import app.dunhollow.db.internal.startup.Preloader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One device: a key pair, a data directory, and the groups that it belongs to. This is the entry
 * point of the library. All methods are thread-safe.
 *
 * <pre>{@code
 * try (Device device = Device.builder(dataDirectory).relay("relay.example.org:7400").open()) {
 *   Group group = device.joinGroup(invitation);
 *   group.awaitWritable(Duration.ofSeconds(30));
 *   group.execute("INSERT INTO chores (title) VALUES (?)", "Feed the cat");
 * }
 * }</pre>
 */
public interface Device extends AutoCloseable {
  /** Starts to configure the device that keeps its data in {@code dataDirectory}. */
  static DeviceBuilder builder(Path dataDirectory) {
    return new DeviceBuilder(dataDirectory);
  }

  /**
   * Starts to load the library on other threads, and returns at once. {@link DeviceBuilder#open}
   * does the same, so call this only if the app has other work to do first.
   */
  static void preload() {
    Preloader.startOnce();
  }

  /**
   * Returns the URL-safe id of this device, which is its public key. After a restore from a backup,
   * each group moves to a new key in its own time: this is then the newest key in use, and {@link
   * GroupStatus#deviceId} that of one group.
   */
  String getId();

  /** Returns the URIs at which other machines can reach this device, direct and relayed. */
  List<String> getAddresses();

  /** Returns the calls that create, restore, link and manage this device's account. */
  Account getAccount();

  /**
   * Founds a group with this device as its first admin. The group is on disk and writable when the
   * call returns, also offline. After a crash during the call there is a whole group or none.
   *
   * @param schema CREATE statements, one per element
   */
  Group createGroup(String name, List<String> schema);

  /**
   * Founds a group like {@link #createGroup}, with a recovery key whose holder outranks every
   * admin. Unlike with {@link Group#createRecoveryKey}, a stolen device has no chance to add its
   * own first.
   */
  RecoverableGroup createRecoverableGroup(String name, List<String> schema);

  /**
   * Founds a group that holds the tables, indexes, views and rows of a SQLite database, or of the
   * output of sqlite3's {@code .dump}.
   *
   * @throws app.dunhollow.db.error.UnsupportedSchemaException lists every definition that cannot be
   *     replicated; no group was created
   */
  Group importGroup(String name, Path sqliteFile);

  /**
   * Redeems an invitation. Returns as soon as the pending join is on disk, also offline; the join
   * continues in the background and after a restart. Redeeming it again changes nothing.
   *
   * @throws app.dunhollow.db.error.InvalidInvitationException if the text is damaged
   * @throws app.dunhollow.db.error.InvalidRequestException if this device is a member, and the
   *     invitation is for a higher role or links another member; an admin changes roles with {@link
   *     Group#changeRole}
   */
  Group joinGroup(String invitation);

  /**
   * Returns every group of this device, pending joins included, ordered by id. After the start, it
   * waits for those that are still opening.
   */
  List<Group> getGroups();

  /**
   * Returns the group with {@code groupId}.
   *
   * @throws app.dunhollow.db.error.NotFoundException if this device has no such group
   */
  Group getGroup(String groupId);

  /**
   * Returns the ids of the groups whose files could not be opened; {@link #getGroup} throws the
   * reason. If the file is damaged, {@link #joinGroup} with a new invitation restores the group.
   */
  List<String> getUnreadableGroupIds();

  /**
   * Removes one of {@link #getUnreadableGroupIds} from this device, so that it can be joined again.
   * Its file moves to {@code groups/unreadable}, because it may hold writes that were never sent.
   */
  void forgetUnreadableGroup(String groupId);

  /**
   * Switches between foreground mode, the default, which redials about once a second, and
   * background mode, which backs off to save the battery.
   */
  void setForeground(boolean foreground);

  /**
   * Syncs as in foreground mode until every group is caught up and replicated, then restores the
   * mode. Made for a phone's background job. Only an exchange that begins after this call counts.
   *
   * @return false if {@code timeout} passed first
   */
  boolean syncOnce(Duration timeout);

  /** The non-blocking form of {@link #syncOnce}. */
  CompletableFuture<Boolean> syncOnceAsync(Duration timeout);

  /**
   * Gives the hosts of all present and later groups an opaque token, such as that of FCM. They post
   * it to their operator's URL when a group changes while this device is not connected. The token
   * is on disk when the call returns, and at the hosts when the next {@link #syncOnce} succeeds.
   * Repeating the present token does nothing.
   *
   * @param token at most 1,024 bytes in UTF-8
   */
  void setPushToken(String token);

  /** Makes the hosts delete the token of {@link #setPushToken}. */
  void deletePushToken();

  /** Reports that the operating system switched networks, so that the device redials at once. */
  void notifyNetworkChanged();

  /** Stops syncing and releases the data directory. Acknowledged writes are already on disk. */
  @Override
  void close();
}
