package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import java.math.BigInteger;

/**
 * Orders commits. All changes of one commit share a version.
 *
 * @param timestamp the author's wall time in ms, raised above the versions that it overwrote
 * @param overflow continues the count once {@code timestamp} is at its maximum; otherwise zero
 * @param salt tells apart commits of one author with equal timestamps, as on cloned disks
 */
public record Version(long timestamp, BigInteger overflow, MachineId author, long salt)
    implements Comparable<Version> {
  /** Precedes the version of every commit. */
  public static final Version ZERO =
      new Version(0, BigInteger.ZERO, new MachineId(Bytes.wrap(new byte[MachineId.LENGTH])), 0);

  /** No commit creates this many versions, so no device that follows the format exceeds it. */
  private static final int OVERFLOW_BITS_PER_COMMIT = 20;

  public static Version max(Version first, Version second) {
    return first.isAfter(second) ? first : second;
  }

  /**
   * Returns a version by {@code newAuthor} that is after this one and at least {@code wallMillis}.
   */
  public Version createNext(long wallMillis, MachineId newAuthor, long newSalt) {
    return timestamp == Long.MAX_VALUE
        ? new Version(timestamp, overflow.add(BigInteger.ONE), newAuthor, newSalt)
        : new Version(Math.max(wallMillis, timestamp + 1), BigInteger.ZERO, newAuthor, newSalt);
  }

  /**
   * Returns how many commits a history must have before it can contain this version. So the bound
   * on {@code overflow} rises with each commit, and a modified peer cannot send a version that the
   * next edit is unable to exceed.
   */
  public BigInteger getRequiredCommitCount() {
    return overflow.shiftRight(OVERFLOW_BITS_PER_COMMIT);
  }

  /**
   * Throws {@link MalformedDataException} unless {@code commitCount} commits allow this version.
   */
  public Version checkCommitCount(BigInteger commitCount) {
    MalformedDataException.checkData(
        getRequiredCommitCount().compareTo(commitCount) <= 0,
        "a version's overflow counter is too high for the history's commit count");
    return this;
  }

  public boolean isAfter(Version other) {
    return compareTo(other) > 0;
  }

  /** Returns a short hash by which a change names a version that it overwrote. */
  public int computeFingerprint() {
    long authorBits = author.bytes().asReadOnlyByteBuffer().getLong();
    return Long.hashCode(timestamp * 0x9E3779B97F4A7C15L + salt * 0xC2B2AE3D27D4EB4FL + authorBits);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The rows of a commit share one instance.
  public int compareTo(Version other) {
    if (this == other) {
      return 0;
    }
    int order = Long.compare(timestamp, other.timestamp);
    order = order != 0 ? order : overflow.compareTo(other.overflow);
    order = order != 0 ? order : author.compareTo(other.author);
    return order != 0 ? order : Long.compare(salt, other.salt);
  }
}
