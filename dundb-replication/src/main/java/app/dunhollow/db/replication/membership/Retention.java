package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.PurgeRecord;
import app.dunhollow.db.replication.membership.wire.RetentionRecord;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The admins' records on when checkpoints replace the log. See docs/compaction.md. */
public final class Retention {
  /** The feature level of checkpoints, and of these records. */
  public static final int LEVEL = 2;

  public static final long DEFAULT_SECONDS = TimeUnit.DAYS.toSeconds(30);
  public static final long MAX_SECONDS = TimeUnit.DAYS.toSeconds(3_650);

  private final Membership membership;
  private final AuthorityGraph graph;

  public Retention(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  public static void checkSeconds(long seconds) {
    if (!isValid(seconds)) {
      throw new InvalidRequestException(
          "The retention period is " + seconds + " seconds, expected 1 to " + MAX_SECONDS);
    }
  }

  static boolean isValid(long seconds) {
    return seconds >= 1 && seconds <= MAX_SECONDS;
  }

  /** Returns the period of the latest record that no removal or demotion has made void. */
  public long getSeconds() {
    return streamValid(graph.retentions)
        .max(Comparator.comparing(RecordNode::getOrder))
        .map(record -> (long) record.content.getRetention().getSeconds())
        .orElse(DEFAULT_SECONDS);
  }

  public boolean hasPurge() {
    return streamValid(graph.purges).findAny().isPresent();
  }

  /** Returns a hash of the set of purges in effect. */
  public ByteString computePurgeDigest() {
    return Hashes.computeHash(
        "dundb/purges/1",
        streamValid(graph.purges)
            .map(record -> record.id)
            .sorted(Bytes.ORDER)
            .toArray(ByteString[]::new));
  }

  /** Returns the test of whether the entry with a hash is a purge that is in effect. */
  public Predicate<ByteString> createPurgeTest() {
    Set<ByteString> ids =
        streamValid(graph.purges).map(record -> record.id).collect(Collectors.toSet());
    return hash -> ids.contains(RecordOrder.toId(hash));
  }

  /** Returns the record with which the admin {@code self} sets the period to {@code seconds}. */
  public ByteString createPeriodRecord(MachineId self, long seconds) {
    return createRecord(self, "A retention period")
        .setRetention(RetentionRecord.newBuilder().setSeconds((int) seconds))
        .build()
        .toByteString();
  }

  /** Returns the record with which the admin {@code self} purges at {@code wallMillis}. */
  public ByteString createPurgeRecord(MachineId self, long wallMillis) {
    return createRecord(self, "A purge")
        .setPurge(PurgeRecord.newBuilder().setWallMillis(wallMillis))
        .build()
        .toByteString();
  }

  private ControlRecord.Builder createRecord(MachineId self, String operation) {
    return membership.createRecordBuilder(
        new MembershipEditor(membership, self).getAuthority(Role.ADMIN, operation));
  }

  private Stream<RecordNode> streamValid(List<RecordNode> records) {
    return records.stream().filter(record -> membership.getResolution().isValid(record));
  }
}
