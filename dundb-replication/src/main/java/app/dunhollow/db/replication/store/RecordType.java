package app.dunhollow.db.replication.store;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The key ranges of a group's store. Each key starts with the byte of its type. */
public enum RecordType {
  /** On a host: device id to {@code PushSubscription}. */
  PUSH('@'),
  /** On a host: the only {@code HeadRecord}; may be outdated or missing. */
  HEAD('A'),
  /** Branch index to {@code BranchRecord}. */
  BRANCH('B'),
  /** Log position to a second copy of the {@code LogItem} of a control record. */
  CONTROL('C'),
  /** The only {@code DeletionState}, if the group is deleted. */
  DELETION('D'),
  /** The numbers 0 and 1 to two copies of the {@code ErasedRanges}. */
  ERASED_RANGES('E'),
  /** Branch index and block number to {@code PackedIndexRecord}. */
  PACKED_INDEX('F'),
  /** The only {@code GateRecord}; on a device also its copy, with the number 1. */
  GATE('G'),
  /** On a device: index to an entry of an unfinished history transfer. */
  HISTORY('H'),
  /** Branch index and sequence to {@code IndexRecord}. */
  INDEX('I'),
  /** On a device: the only {@code InvitationDonorsRecord}. */
  INVITATION_DONORS('J'),
  /**
   * Snapshot slot, chunk index and, from 1 on, the number of a continuation to ciphertext; or slot
   * 0 and the hash of a shared object.
   */
  CHUNK('K'),
  /** Entry hash and part index to ciphertext. */
  COMMIT_PART('L'),
  /** Snapshot slot to {@code SnapshotRecord}. */
  MANIFEST('M'),
  /** On a device: index in a batch to the log position, key id and ciphertext of an own commit. */
  UNSIGNED('N'),

  /** On a device: the only {@code OverwriteRecord}. */
  OVERWRITE('O'),
  /** Machine id to {@code CursorRecord}. */
  CURSOR('P'),
  /** On a host that accepted the group after a fleet change: its {@code GroupAuthorization}. */
  QUOTA('Q'),
  /** The only {@code ProgressRecord}. */
  PROGRESS('R'),
  /** Snapshot slot to {@code SnapshotState}. */
  SNAPSHOT('S'),
  /** Index to filler bytes, which test for free space and are deleted at once. */
  SPACE_PROBE('T'),
  /** Log position of an item that is not yet applied, to the id of its content key. */
  UNAPPLIED('U'),
  /** Id of a limited invitation's record to {@code AcceptorState}. */
  USE_VOTE('V'),
  /** Entry hash to the {@code SignedEntry} of a split commit whose download has not ended. */
  PARTIAL_COMMIT('W'),
  /** Number to {@code DetachedItem}. */
  DETACHED('X'),
  /** The only {@code CheckpointState}. */
  CHECKPOINTS('Y'),
  /** Log position to {@code LogItem}. It sorts last, so that an append extends the key range. */
  LOG('Z');

  private final byte prefix;

  RecordType(char prefix) {
    this.prefix = (byte) prefix;
  }

  /** Returns the key of this type with the big-endian {@code numbers}. */
  public ByteString createKey(long... numbers) {
    return createKey(ByteString.EMPTY, numbers);
  }

  /** Returns the key of this type with {@code id}, and then the big-endian {@code numbers}. */
  public ByteString createKey(ByteString id, long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(1 + id.size() + numbers.length * Long.BYTES).put(prefix);
    id.copyTo(key);
    for (long number : numbers) {
      key.putLong(number);
    }
    return Bytes.wrap(key.array());
  }

  /** Returns the first number of a key from {@link #createKey}. */
  public static long readNumber(ByteString key) {
    return key.substring(1).asReadOnlyByteBuffer().getLong();
  }

  /** Returns whether losing the latest value of {@code key} costs nothing but resends or a load. */
  public static boolean isExpendable(ByteString key) {
    return HEAD.matchesKey(key)
        || CURSOR.matchesKey(key)
        || PROGRESS.matchesKey(key)
        || OVERWRITE.matchesKey(key);
  }

  public boolean matchesKey(ByteString key) {
    return !key.isEmpty() && key.byteAt(0) == prefix;
  }

  ByteString createEndKey() {
    return Bytes.wrap(new byte[] {(byte) (prefix + 1)});
  }
}
