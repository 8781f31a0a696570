package app.dunhollow.db.replication.channel;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.SignedEntry;
import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Packs the batches of one stream that carry a long series of control records, and unpacks the
 * peer's. Each direction keeps its history until the end of the sender's log. Between devices,
 * other batches use {@link CommitSlots}.
 */
final class BatchPacking {
  /** Fewer control records, such as those of one classroom, are not worth a host's CPU. */
  static final int MIN_LOG_CONTROL_BYTES = 128 * 1024;

  private static final int MIN_FIRST_BATCH_BYTES = 16 * 1024;

  private final GroupId groupId;
  private final CommitSlots sentSlots;
  private final CommitSlots receivedSlots;
  private @Nullable EntryPacker packer;
  private @Nullable EntryUnpacker unpacker;

  BatchPacking(GroupId groupId) {
    this.groupId = groupId;
    sentSlots = new CommitSlots(groupId);
    receivedSlots = new CommitSlots(groupId);
  }

  /** Frees the history, which a host must not hold during each joiner's download of a snapshot. */
  void endSeries() {
    packer = null;
  }

  /** Returns {@code batch}, from a log with {@code logControlBytes}, or its packed form. */
  Batch packBatch(Batch batch, long logControlBytes) {
    Batch result = batch;
    if (isWorthPacking(batch)) {
      if (packer == null || packer.isFull()) {
        packer = new EntryPacker(groupId, logControlBytes);
      }
      result =
          batch.toBuilder()
              .clearEntries()
              .clearStagedEntries()
              .setPacked(packer.packEntries(batch))
              .build();
    }
    packer = batch.getMore() ? packer : null;
    return result;
  }

  /** For a {@code batch} between two devices. */
  Batch shortenCommits(Batch batch) {
    return replaceEntries(batch, sentSlots::shortenEntry);
  }

  Batch restoreCommits(Batch batch) {
    return replaceEntries(batch, receivedSlots::restoreEntry);
  }

  private static Batch replaceEntries(Batch batch, UnaryOperator<ByteString> replace) {
    Batch.Builder result = batch.toBuilder().clearEntries();
    batch.getEntriesList().forEach(entry -> result.addEntries(replace.apply(entry)));
    return result.build();
  }

  Batch unpackBatch(Batch batch) {
    Batch result = batch;
    if (batch.hasPacked()) {
      unpacker = batch.getPacked().getFirst() ? new EntryUnpacker(groupId) : unpacker;
      RefusedInputException.checkInput(unpacker != null, "Packed entries lack their history");
      Batch.Builder unpacked = batch.toBuilder().clearPacked();
      requireNonNull(unpacker).unpackEntries(batch.getPacked(), unpacked);
      result = unpacked.build();
    }
    unpacker = batch.getMore() ? unpacker : null;
    return result;
  }

  private boolean isWorthPacking(Batch batch) {
    long controlBytes = batch.getStagedEntriesList().stream().mapToLong(ByteString::size).sum();
    long totalBytes =
        controlBytes + batch.getEntriesList().stream().mapToLong(ByteString::size).sum();
    if (totalBytes < (packer == null ? MIN_FIRST_BATCH_BYTES : 1)) {
      return false;
    }
    for (ByteString entry : batch.getEntriesList()) {
      if (RefusedInputException.parseInput(SignedEntry.parser(), entry).getKind()
          == Entry.KIND_CONTROL) {
        controlBytes += entry.size();
      }
    }
    return controlBytes >= totalBytes / 3;
  }
}
