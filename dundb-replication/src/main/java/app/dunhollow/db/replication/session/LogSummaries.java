package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import java.util.HashSet;
import java.util.List;

/** The parts of a {@link LogSummary} that depend on the log alone, and so need no engine. */
public final class LogSummaries {
  private static final int MAX_SMALL_TIP_COUNT = 32;

  private LogSummaries() {}

  /** Lists all tips if {@code complete}, else those that the peer of {@code cursor} may lack. */
  public static LogSummary.Builder describeTips(
      EntryLog log, CursorRecord cursor, boolean complete) {
    LogPosition logEnd = log.getPrefix();
    List<EntryId> tips =
        log.getAncestry().getTipsAfter(complete ? 0 : cursor.getConfirmedPosition());
    LogSummary.Builder summary =
        LogSummary.newBuilder()
            .setComplete(complete)
            .setLogEnd(complete ? logEnd : logEnd.toBuilder().clearRunningHash().build())
            .addAllTips(EntryId.toMessages(tips));
    if (!tips.isEmpty()) {
      summary.setMeanEntryBytes(log.estimateEntryBytes());
    }
    return cursor.hasReceived() ? summary.setCursor(cursor.getReceived()) : summary;
  }

  /** Returns whether {@code peerSummary} lists exactly the frontier of {@code ancestry}. */
  public static boolean matchesTips(LogSummary peerSummary, Ancestry ancestry) {
    return peerSummary.getComplete()
        && peerSummary.getTipsCount() == ancestry.getTipCount()
        && new HashSet<>(peerSummary.getTipsList())
            .containsAll(EntryId.toMessages(ancestry.getTipsAfter(0)));
  }

  /**
   * A peer without a valid cursor has a new or restored disk, so this side's cursor is void too.
   */
  public static boolean needsCompleteAnswer(LogSummary peerSummary, EntryLog log) {
    return !peerSummary.hasCursor()
        || !log.hasPrefix(peerSummary.getCursor())
        || (peerSummary.getTipsCount() > 0 && isFrontierSmall(log.getAncestry()));
  }

  public static boolean isFrontierSmall(Ancestry ancestry) {
    return ancestry.getTipCount() <= MAX_SMALL_TIP_COUNT;
  }
}
