package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.server.proto.Append;
import app.dunhollow.db.server.proto.LogTail;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares a group's log with another owner's copy, of which only the tips or the digest are known.
 */
final class LogTails {
  /** More belongs in a session, whose flow control does not delay the other groups. */
  static final int MAX_BYTES = 64 * 1024;

  private LogTails() {}

  /**
   * Returns the entries that the copy with {@code otherTips} lacks, and the tips of {@code log}.
   * Returns null if those entries, or a fork, need a session.
   */
  static @Nullable LogTail findTail(EntryLog log, List<EntryId> otherTips) {
    Ancestry ancestry = log.getAncestry();
    Coverage coverage = new Coverage(ancestry);
    try {
      for (EntryId tip : otherTips) {
        if (!coverage.addEntry(tip)) {
          List<EntryId> ownTips = ancestry.getTips(tip.chain());
          if (ownTips.stream().anyMatch(own -> own.sequence() >= tip.sequence())) {
            return null;
          }
          // That copy is ahead on this chain. If it has forked instead, it will miss a tip.
          ownTips.forEach(coverage::addEntry);
        }
      }
      List<ByteString> entries =
          log.readPlainEntries(
              coverage.extendPrefix(0, log.getEnd()), MAX_BYTES, coverage::containsItem);
      return entries == null
          ? null
          : LogTail.newBuilder()
              .addAllEntries(entries)
              .addAllTips(encodeTips(ancestry.getTipsAfter(0)))
              .build();
    } catch (CorruptRecordException e) {
      return null;
    }
  }

  /**
   * Returns whether {@code log} had {@code otherDigest} before at most {@code maxEntryCount} of its
   * last entries. That digest is the XOR of the tips, so each entry's part of it can be undone.
   */
  static boolean hadDigest(
      GroupId groupId, EntryLog log, ByteString otherDigest, int maxEntryCount) {
    byte[] digest = log.getAncestry().computeFrontierDigest().toByteArray();
    for (int count = 0; !otherDigest.startsWith(ByteString.copyFrom(digest)); count++) {
      EntryItem item = count == maxEntryCount ? null : log.findIntactEntry(log.getEnd() - count);
      if (item == null || item.isStaged()) {
        return false;
      }
      toggleTip(digest, item.getHash());
      item.parseEntry(groupId).getParents().forEach(parent -> toggleTip(digest, parent.hash()));
    }
    return true;
  }

  static List<ByteString> encodeTips(List<EntryId> tips) {
    return tips.stream().map(tip -> tip.toMessage().toByteString()).toList();
  }

  /** Returns no tip if one is malformed. */
  static List<EntryId> decodeTips(List<ByteString> tips) {
    try {
      return tips.stream()
          .map(tip -> RefusedInputException.parseInput(EntryReference.parser(), tip))
          .map(EntryId::fromMessage)
          .toList();
    } catch (RefusedInputException e) {
      return List.of();
    }
  }

  static FrontierClaim decodeClaim(Append append) {
    return new FrontierClaim(append.getFrontierHash(), decodeTips(append.getTipsList()));
  }

  private static void toggleTip(byte[] digest, ByteString hash) {
    for (int index = 0; index < digest.length; index++) {
      digest[index] ^= hash.byteAt(index);
    }
  }
}
