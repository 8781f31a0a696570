package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.LogOutline;
import app.dunhollow.db.replication.proto.LogSummary;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A new session can send its dialer only about one packet, until the dialer's address is validated.
 * An outline in that packet lets the dialer request its backlog a round trip before the summary has
 * arrived. See journal/neighbor-rings.md.
 */
final class LogOutlines {
  /** A larger summary does not fit the first packet. */
  static final int MAX_SUMMARY_BYTES = 900;

  private static final int MAX_CHAIN_COUNT = 150;

  private LogOutlines() {}

  /** Lists the tips of {@code summary} that entered the log last. */
  static LogOutline createOutline(LogSummary summary, Ancestry ancestry) {
    List<EntryId> tips = EntryId.fromMessages(summary.getTipsList());
    tips.sort(Comparator.comparingLong(tip -> -ancestry.getLastPosition(tip.chain())));
    LogOutline.Builder outline =
        LogOutline.newBuilder()
            .setPosition(summary.getLogEnd().getPosition())
            .setMeanEntryBytes(summary.getMeanEntryBytes());
    for (EntryId tip : tips.subList(0, Math.min(tips.size(), MAX_CHAIN_COUNT))) {
      outline
          .addAuthorPrefixes(getPrefix(tip.chain().author()))
          .addSequences(2 * tip.sequence() + (tip.chain().control() ? 1 : 0));
    }
    return outline.build();
  }

  /** Returns the sequences of the chains whose authors are among {@code devices}. */
  static Map<ChainId, Long> parseOutline(LogOutline outline, Collection<Endpoint> devices) {
    RefusedInputException.checkInput(
        outline.getAuthorPrefixesCount() == outline.getSequencesCount(),
        "LogOutline has "
            + outline.getAuthorPrefixesCount()
            + " authors and "
            + outline.getSequencesCount()
            + " sequences");
    Map<Integer, MachineId> authors = new HashMap<>();
    devices.forEach(device -> authors.put(getPrefix(device.id()), device.id()));
    Map<ChainId, Long> sequences = new LinkedHashMap<>();
    for (int index = 0; index < outline.getSequencesCount(); index++) {
      MachineId author = authors.get(outline.getAuthorPrefixes(index));
      long value = outline.getSequences(index);
      if (author != null) {
        sequences.merge(new ChainId(author, (value & 1) == 1), value >>> 1, Math::max);
      }
    }
    return sequences;
  }

  private static int getPrefix(MachineId machine) {
    return machine.bytes().asReadOnlyByteBuffer().getInt();
  }
}
