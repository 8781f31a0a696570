package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * What a machine stores about one attachment. Each marker is an empty file, so one listing of the
 * directory yields all entries, and no record can be damaged.
 *
 * @param markers the suffixes of those files' names
 */
public record AttachmentEntry(AttachmentId id, Content content, SortedSet<String> markers) {
  /** How much of the ciphertext is in this machine's directory. */
  public enum Content {
    NONE,
    PARTIAL,
    COMPLETE
  }

  /** This device has added the attachment, and no commit has referred to it yet. */
  public static final String DRAFT = "draft";

  /** No peer has confirmed the claim of this device's latest commit that refers to it. */
  public static final String UNCONFIRMED = "unconfirmed";

  /** This device has stopped offering it, because it was refused and no row needs it. */
  public static final String UNUSED = "unused";

  /**
   * The status of this device covers it even after an eviction, because this device has written its
   * reference, or has moved the group to another fleet.
   */
  public static final String TRACKED = "tracked";

  /** A sweep has erased the content. */
  public static final String ERASED = "erased";

  /** With the fingerprint of an operator: the hosts of that fleet have stored it. */
  public static final String FLEET = "fleet-";

  /** With the fingerprint of a device: that writer has stored it. */
  public static final String HOLDER = "holder-";

  /** With the fingerprint of a peer: it has a part of this device's upload. */
  public static final String RECEIVER = "receiver-";

  /** With a generation: the bucket's object of that generation holds the content. */
  public static final String OBJECT = "object-";

  /** With a generation: this host has begun to upload that object. */
  public static final String UPLOADING = "uploading-";

  /** With a generation: this host never uses that object again, which may still exist. */
  public static final String RETIRED = "retired-";

  static final Pattern MARKER = Pattern.compile("[a-z]+(-[0-9a-f]{1,16}){0,2}");

  private static final String CLAIM = "claim-";
  private static final int HEX = 16;

  /** What a marker counts towards a quota, for its inode and its name. */
  private static final int MARKER_BYTES = 256;

  public static AttachmentEntry createEmpty(AttachmentId id) {
    return new AttachmentEntry(id, Content.NONE, new TreeSet<>());
  }

  public static long getFingerprint(MachineId machine) {
    return machine.bytes().asReadOnlyByteBuffer().getLong();
  }

  public static String createMarker(String prefix, long number) {
    return prefix + Long.toHexString(number);
  }

  public boolean isComplete() {
    return content == Content.COMPLETE;
  }

  /** Returns whether this machine can supply every segment, from its directory or its bucket. */
  public boolean isAvailable() {
    return isComplete() || !listNumbers(OBJECT).isEmpty();
  }

  public boolean hasMarker(String marker) {
    return markers.contains(marker);
  }

  /** Returns the numbers of the markers that {@link #createMarker} has made with {@code prefix}. */
  public List<Long> listNumbers(String prefix) {
    List<Long> numbers = new ArrayList<>(1);
    for (String suffix : listSuffixes(prefix)) {
      numbers.add(Long.parseUnsignedLong(suffix, HEX));
    }
    return numbers;
  }

  /** Returns the latest claim of each author. */
  public List<AttachmentClaim> listClaims() {
    Map<Long, Long> sequences = new TreeMap<>();
    for (String suffix : listSuffixes(CLAIM)) {
      int separator = suffix.indexOf('-');
      sequences.merge(
          Long.parseUnsignedLong(suffix.substring(0, separator), HEX),
          Long.parseUnsignedLong(suffix.substring(separator + 1), HEX),
          Math::max);
    }
    List<AttachmentClaim> claims = new ArrayList<>();
    sequences.forEach((author, sequence) -> claims.add(createClaim(author, sequence)));
    return claims;
  }

  public static AttachmentClaim createClaim(long author, long sequence) {
    return AttachmentClaim.newBuilder().setAuthor(author).setSequence(sequence).build();
  }

  /** Returns what this entry counts towards a quota. An unfinished upload counts in full. */
  public long countQuotaBytes() {
    return (content != Content.NONE || isAvailable() ? id.getStoredBytes() : 0)
        + (long) MARKER_BYTES * markers.size();
  }

  public AttachmentEntry withClaims(List<AttachmentClaim> claims) {
    AttachmentEntry all = withMarkers(set -> claims.forEach(claim -> set.add(toMarker(claim))));
    return withoutMarkers(CLAIM)
        .withMarkers(set -> all.listClaims().forEach(claim -> set.add(toMarker(claim))));
  }

  public AttachmentEntry withMarker(String marker) {
    return withMarkers(set -> set.add(marker));
  }

  /** Removes the markers that start with {@code prefix}. */
  public AttachmentEntry withoutMarkers(String prefix) {
    return withMarkers(set -> set.removeIf(marker -> marker.startsWith(prefix)));
  }

  public AttachmentEntry withMarkers(Consumer<SortedSet<String>> edit) {
    SortedSet<String> edited = new TreeSet<>(markers);
    edit.accept(edited);
    return new AttachmentEntry(id, content, edited);
  }

  AttachmentEntry withContent(Content newContent) {
    return new AttachmentEntry(id, newContent, markers);
  }

  private List<String> listSuffixes(String prefix) {
    List<String> suffixes = new ArrayList<>(1);
    for (String marker : markers) {
      if (marker.startsWith(prefix)) {
        suffixes.add(marker.substring(prefix.length()));
      }
    }
    return suffixes;
  }

  private static String toMarker(AttachmentClaim claim) {
    return createMarker(createMarker(CLAIM, claim.getAuthor()) + "-", claim.getSequence());
  }
}
