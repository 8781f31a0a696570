package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.session.EntryBatches;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the device of a {@link HeadSession} holds of the host's log, and what it lacks. */
final class HeadLogSender {
  /** The device holds, or will receive, this prefix of the log. */
  private LogPosition sentPrefix;

  /** What the device has named or sent after {@link #sentPrefix}. */
  private @Nullable Coverage coverage;

  /** The part of {@link #coverage} that the device has yet to verify. */
  private List<EntryId> assumedIds = List.of();

  HeadLogSender(LogPosition sentPrefix) {
    this.sentPrefix = sentPrefix;
  }

  /** Returns null unless {@code summary} describes the device's log without a further message. */
  static @Nullable HeadLogSender forSummary(LogSummary summary, EntryLog log) {
    if (summary.hasFrontierHash()) {
      return summary.getFrontierHash().equals(log.getAncestry().computeFrontierHash(List.of()))
          ? new HeadLogSender(log.getPrefix())
          : null;
    }
    if (summary.hasCursor() && log.hasPrefix(summary.getCursor())) {
      return new HeadLogSender(summary.getCursor());
    }
    return summary.getComplete() ? new HeadLogSender(LogPosition.getDefaultInstance()) : null;
  }

  /** Returns null if a reference is malformed. */
  static @Nullable List<EntryId> findIds(List<EntryReference> references) {
    try {
      return EntryId.fromMessages(references);
    } catch (RefusedInputException e) {
      return null;
    }
  }

  LogPosition getSentPrefix() {
    return sentPrefix;
  }

  /** Records that the device holds {@code id}, and returns whether {@code log} has it too. */
  boolean recordHeldEntry(EntryId id, EntryLog log) {
    if (coverage == null) {
      coverage = new Coverage(log.getAncestry());
    }
    return coverage.addEntry(id);
  }

  /**
   * An unknown tip must follow all of its chain in {@code log}, or it is a fork. As in the engine,
   * the device is then assumed to hold that chain, and asks for a restart if it does not.
   */
  boolean tryApplyTips(LogSummary summary, EntryLog log, MachineId self) {
    List<EntryId> tips = findIds(summary.getTipsList());
    if (tips == null) {
      return false;
    }
    Ancestry ancestry = log.getAncestry();
    tips.removeIf(tip -> recordHeldEntry(tip, log));
    assumedIds = new ArrayList<>(0);
    for (EntryId tip : tips) {
      List<EntryId> ownTips = ancestry.getTips(tip.chain());
      if (ownTips.stream().anyMatch(own -> own.sequence() >= tip.sequence())) {
        return false;
      }
      if (ancestry.getLastPosition(tip.chain()) > sentPrefix.getPosition()) {
        if (ownTips.size() != 1 || tip.chain().author().equals(self)) {
          return false;
        }

        assumedIds.add(ownTips.get(0));
        recordHeldEntry(ownTips.get(0), log);
      }
    }
    return true;
  }

  /**
   * Returns batches with all that the device lacks, of which the last has no position yet and may
   * be empty. Returns null if that exceeds {@code maxBytes}, or if an item needs the engine.
   */
  @Nullable List<Batch.Builder> readBatches(GroupHead head, int maxBytes) {
    EntryLog log = head.log();
    List<Batch.Builder> batches = new ArrayList<>(1);
    Batch.Builder batch = Batch.newBuilder().addAllAssumed(EntryId.toMessages(assumedIds));
    int batchBytes = 0;
    int totalBytes = 0;
    long position =
        coverage == null
            ? sentPrefix.getPosition()
            : coverage.extendPrefix(sentPrefix.getPosition(), log.getEnd());
    for (LogItem item :
        position == log.getEnd() ? List.<LogItem>of() : log.readItems(position + 1, maxBytes)) {
      if (coverage == null || !coverage.containsItem(item)) {
        if (!head.isSendable(item)) {
          return null;
        }
        if (batchBytes >= EntryBatches.MAX_BYTES) {
          batches.add(batch.setPosition(log.getPrefix(position)).setMore(true));
          batch = Batch.newBuilder();
          batchBytes = 0;
        }
        ByteString entry = ((EntryItem) item).getEntry();
        batch.addEntries(entry);
        batchBytes += entry.size();
        totalBytes += entry.size();
      }
      position++;
    }
    batches.add(batch);
    return position == log.getEnd() && totalBytes <= maxBytes ? batches : null;
  }

  /** Records that the device has been sent all of {@code log}. */
  void markSent(EntryLog log) {
    sentPrefix = log.getPrefix();
    coverage = null;
    assumedIds = List.of();
  }

  /** Forgets what refers to the loaded log, which a passive session must not keep in memory. */
  void discardCoverage() {
    coverage = null;
  }
}
