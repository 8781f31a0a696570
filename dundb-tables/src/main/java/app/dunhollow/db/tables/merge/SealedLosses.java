package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The loss records that the merge of one row creates, and the values in such records that this
 * device wrote after the backup from which it was restored.
 */
final class SealedLosses {
  /** A record stays in every snapshot, so it omits a larger value. */
  private static final int MAX_VALUE_BYTES = 64 * 1024;

  /** The kinds of sealed content. */
  private static final int CELL = 0;

  private static final int TOTAL = 1;

  private final ByteString tableId;
  private final ByteString key;
  private final LossSealer sealer;
  private final Map<Long, RowHistory.Loss> losses = new LinkedHashMap<>();

  SealedLosses(ByteString tableId, ByteString key, LossSealer sealer, RowHistory incoming) {
    this.tableId = tableId;
    this.key = key;
    this.sealer = sealer;
    losses.putAll(incoming.losses());
  }

  /** Returns the incoming and the added records. */
  Map<Long, RowHistory.Loss> getLosses() {
    return losses;
  }

  long computeId(String columnId, Version version) {
    return LostWrites.computeId(tableId, key, columnId, version.author());
  }

  void addCell(String columnId, Version version, @Nullable Object value) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeNumber(CELL);
    writer.writeText(columnId);
    writer.writeVersion(version);
    if (Values.estimateValueSize(value) <= MAX_VALUE_BYTES) {
      writer.writeValue(value);
    }
    long id = computeId(columnId, version);
    addLoss(id, version.timestamp(), sealer.sealValue(version.author(), id, writer.takeBytes()));
  }

  /** {@code seen} is the part of {@code total} that did not lose. */
  void addTotal(Increments.SessionTotal total, Increments.SessionTotal seen, boolean hasSeenSum) {
    long id = computeId(total.columnId(), total.toVersion());
    addLoss(id, total.count(), sealTotal(id, total));
    long seenId = LostWrites.toSeenCountId(id);
    // The complement makes the least count win.
    addLoss(seenId, ~seen.count(), hasSeenSum ? sealTotal(seenId, seen) : ByteString.EMPTY);
  }

  /**
   * Returns the lost values of this device that its tables have never held, by author and column
   * id.
   *
   * @param known the row's records before the merge
   * @param held the row's state before the merge
   */
  Map<MachineId, Map<String, @Nullable Object>> openUnheldValues(RowHistory known, RowState held) {
    Map<MachineId, Map<String, @Nullable Object>> values = new TreeMap<>();
    losses.forEach(
        (id, loss) -> {
          RowHistory.Loss knownLoss = known.losses().get(id);
          LossSealer.OpenedValue opened =
              loss.timestamp() > (knownLoss == null ? -1 : knownLoss.timestamp())
                  ? sealer.openValue(id, loss)
                  : null;
          if (opened == null) {
            return;
          }
          Supplier<Map<String, @Nullable Object>> getValues =
              () -> values.computeIfAbsent(opened.author(), author -> new HashMap<>());
          try {
            if (opened.content().readNumber() == CELL) {
              readUnheldCell(opened, known, held, getValues);
            } else {
              readUnheldTotal(id, opened, known, held, getValues);
            }
          } catch (MalformedDataException e) {
            // Only a modified peer seals such content, and no other device could have refused it.
          }
        });
    return values;
  }

  private static void readUnheldCell(
      LossSealer.OpenedValue opened,
      RowHistory known,
      RowState held,
      Supplier<Map<String, @Nullable Object>> getValues) {
    BinaryReader reader = opened.content();
    String columnId = reader.readText();
    Version version = reader.readVersion(opened.author());
    Cell cell = held.cells().get(columnId);
    Version latest =
        Version.max(held.base().version(), cell == null ? Version.ZERO : cell.version());
    Cell visible = held.findVisibleCell(columnId);
    boolean isHeld =
        (visible != null && visible.version().equals(version))
            || known.equalVersions().getOrDefault(columnId, Set.of()).contains(version);
    if (!isHeld && (version.isAfter(latest) || mayFollowRestore(opened, latest))) {
      Map<String, @Nullable Object> values = getValues.get();
      if (reader.hasRemaining()) {
        Object value = reader.readValue();
        if (value instanceof Long number) {
          RowLosses.addAmount(values, columnId, number);
        } else {
          values.put(columnId, value);
        }
      }
    }
  }

  private void readUnheldTotal(
      long id,
      LossSealer.OpenedValue opened,
      RowHistory known,
      RowState held,
      Supplier<Map<String, @Nullable Object>> getValues) {
    Increments.SessionTotal total = readTotal(opened.content());
    if (held.base().anchor().isAfter(total.anchor())
        && !mayFollowRestore(opened, held.base().anchor())) {
      return;
    }
    List<Increments.SessionTotal> parts =
        Increments.listTotals(held.cells().get(Increments.COLUMN_ID));
    parts.removeIf(part -> !part.hasSlotOf(total));
    parts.add(total.withCount(0, 0));
    long seenId = LostWrites.toSeenCountId(id);
    for (LossSealer.OpenedValue part :
        Arrays.asList(
            sealer.openValue(id, known.losses().get(id)),
            sealer.openValue(seenId, losses.get(seenId)))) {
      if (part != null && part.content().readNumber() == TOTAL) {
        parts.add(readTotal(part.content()));
      }
    }
    Increments.SessionTotal accounted =
        Collections.max(parts, Comparator.comparingLong(Increments.SessionTotal::count));
    if (accounted.count() < total.count()) {
      RowLosses.addAmount(getValues.get(), total.columnId(), total.sum() - accounted.sum());
    }
  }

  /**
   * A device has itself compared its value with each {@code replacement} in its tables, unless a
   * restore removed that value first.
   */
  private static boolean mayFollowRestore(LossSealer.OpenedValue opened, Version replacement) {
    return opened.isFormerKey() && !replacement.author().equals(opened.author());
  }

  private ByteString sealTotal(long id, Increments.SessionTotal total) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeNumber(TOTAL);
    writer.writeBytes(total.anchor().author().bytes());
    writer.writeVersion(total.anchor());
    writer.writeText(total.columnId());
    writer.writeFixed(total.sessionId(), Long.BYTES);
    writer.writeNumber(total.count());
    writer.writeFixed(total.sum(), Long.BYTES);
    return sealer.sealValue(sealer.findAuthor(total), id, writer.takeBytes());
  }

  private static Increments.SessionTotal readTotal(BinaryReader reader) {
    Version anchor = reader.readVersionWithAuthor();
    return new Increments.SessionTotal(
        anchor,
        anchor,
        reader.readText(),
        reader.readFixed(Long.BYTES),
        reader.readNumber(),
        reader.readFixed(Long.BYTES));
  }

  private void addLoss(long id, long timestamp, ByteString sealedValue) {
    losses.merge(id, new RowHistory.Loss(timestamp, sealedValue), RowHistory.Loss::selectLater);
  }
}
