package app.dunhollow.db.core.state;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The boundary between replication and tables. Replication calls it on the group's executor with
 * verified, decrypted payloads. Changes become visible and durable with the next {@link
 * GroupStore#commit}.
 *
 * <p>Applying commits and snapshots is commutative and idempotent. An invalid payload is skipped
 * and reported, alike on every device; only a {@link StorageException} may be thrown.
 */
public interface ReplicatedState {
  /**
   * Names the author of all further local commits. Called at each load, because a restored device
   * changes its key. {@code isOwnAuthor} also accepts its other keys.
   */
  default void setAuthor(MachineId author, Predicate<MachineId> isOwnAuthor) {}

  /**
   * Supplies the keys for lost values, which are encrypted for their authors. Called at each load.
   *
   * @param identities all keys of this device, oldest first
   * @param listDevices returns every device that has been a member, in the order of admission
   */
  default void setIdentities(
      List<Identity> identities, Supplier<Collection<MachineId>> listDevices) {}

  /** Merges one commit. {@code byAdmin} tells whether it may contain admin-only changes. */
  void applyCommit(MachineId author, ByteString payload, boolean byAdmin);

  /**
   * Like {@link #applyCommit}, for a commit that a merged snapshot may contain. Its values are then
   * not concurrent with those that replaced them.
   */
  default void applyCoveredCommit(MachineId author, ByteString payload, boolean byAdmin) {
    applyCommit(author, payload, byAdmin);
  }

  /** Returns whether {@code payload} has the format of a later release, and must not be applied. */
  default boolean hasUnknownCommitFormat(ByteString payload) {
    return false;
  }

  /**
   * Returns whether {@code payload} has rows of a table that neither it nor a merged commit
   * defines.
   */
  default boolean hasUndefinedTable(MachineId author, ByteString payload) {
    return false;
  }

  /**
   * Like {@link #hasUnknownCommitFormat}, for the snapshot that starts with {@code headerChunk}.
   */
  default boolean hasUnknownSnapshotFormat(ByteString headerChunk) {
    return false;
  }

  /**
   * Returns how many commits the log must have, this one included, before {@code payload} may be
   * applied. Only a modified peer sends a commit for which its receiver has too few.
   */
  default BigInteger getRequiredCommitCount(ByteString payload) {
    return BigInteger.ZERO;
  }

  /**
   * Begins or resumes the merge of the snapshot whose first chunk is {@code headerChunk}.
   *
   * @param commitCount the number of commits up to the snapshot's frontier
   */
  SnapshotInstaller beginSnapshot(ByteString headerChunk, BigInteger commitCount);

  /** Returns whether the merge of {@code chunks}, header first, would succeed. Changes nothing. */
  boolean isValidSnapshot(Iterator<ByteString> chunks, BigInteger commitCount);

  /** Like {@link #isValidSnapshot}, for a caller that supplies the later chunks one at a time. */
  default SnapshotCheck beginSnapshotCheck(ByteString headerChunk, BigInteger commitCount) {
    List<ByteString> chunks = new ArrayList<>(List.of(headerChunk));
    return new SnapshotCheck() {
      @Override
      public void addChunk(ByteString chunk) {
        chunks.add(chunk);
      }

      @Override
      public boolean isValid() {
        return isValidSnapshot(chunks.iterator(), commitCount);
      }
    };
  }

  /** Returns a number that grows whenever a local or merged change may have replaced a value. */
  default long getOverwriteCount() {
    return 0;
  }

  default HistoryEraser getHistoryEraser() {
    return HistoryEraser.NONE;
  }

  /** Removes all tables. */
  void clear();

  /**
   * Like {@link #clear}, but keeps the idempotency records, which no replay of the log restores.
   */
  default void clearForReplay() {
    clear();
  }

  /**
   * Replaces the tables by those that {@code replay} merges. What only this device stores, such as
   * conflicts and idempotency records, stays unchanged.
   */
  default void replaceTables(Runnable replay) {
    clear();
    replay.run();
  }

  /**
   * Returns the ids of the drops of tables, indexes and views that are in effect, those of an open
   * local transaction included.
   */
  default List<ByteString> listEffectiveDrops() {
    return List.of();
  }

  /**
   * Gives effect to exactly those merged drops that {@code authorizedIds} names. A drop that is
   * merged later has effect until the next call. Must be quick if nothing changes.
   */
  default void restrictDrops(Set<ByteString> authorizedIds) {}

  /** Tells whether the tables have the digests of another device that holds the same commits. */
  default void handleComparison(boolean equal) {}

  /**
   * Pins the committed state for a snapshot, or returns null if it cannot build one. Called
   * directly after a commit; must be quick.
   */
  @Nullable SnapshotSource openSnapshot();
}
