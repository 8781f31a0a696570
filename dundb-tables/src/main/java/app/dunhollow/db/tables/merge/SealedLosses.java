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
import java.util.ArrayList;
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

  private record PlainLoss(long id, long timestamp, ByteString content) {}

  private final Map<MachineId, List<PlainLoss>> unsealedByAuthor = new LinkedHashMap<>();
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
  Map<Long, RowHistory.Loss> sealLosses() {
    unsealedByAuthor.forEach(
        (author, plainLosses) -> {
          BinaryWriter writer = new BinaryWriter();
          plainLosses.forEach(loss -> writer.writeBytes(loss.content()));
          ByteString sealedValues =
              sealer.sealValues(author, tableId.concat(key), writer.takeBytes());
          for (int index = 0; index < plainLosses.size(); index++) {
            PlainLoss loss = plainLosses.get(index);
            losses.merge(
                loss.id(),
                new RowHistory.Loss(loss.timestamp(), sealedValues, index),
                RowHistory.Loss::selectLater);
          }
        });
    unsealedByAuthor.clear();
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
    addLoss(version.author(), new PlainLoss(id, version.timestamp(), writer.takeBytes()));
  }

  /** {@code seen} is the part of {@code total} that did not lose. */
  void addTotal(Increments.SessionTotal total, Increments.SessionTotal seen, boolean hasSeenSum) {
    long id = computeId(total.columnId(), total.toVersion());
    MachineId author = sealer.findAuthor(total);
    addLoss(author, new PlainLoss(id, total.count(), encodeTotal(total)));
    long seenId = LostWrites.toSeenCountId(id);
    // The complement makes the least count win.
    if (hasSeenSum) {
      addLoss(author, new PlainLoss(seenId, ~seen.count(), encodeTotal(seen)));
    } else {
      losses.merge(
          seenId,
          new RowHistory.Loss(~seen.count(), ByteString.EMPTY, 0),
          RowHistory.Loss::selectLater);
    }
  }

  /**
   * After {@link #sealLosses}, returns the lost values of this device that its tables have never
   * held, by author and column id.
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
                  ? sealer.openValue(tableId.concat(key), loss)
                  : null;
          if (opened == null) {
            return;
          }
          Supplier<Map<String, @Nullable Object>> getValues =
              () -> values.computeIfAbsent(opened.author(), author -> new HashMap<>());
          try {
            BinaryReader reader = opened.readContent();
            if (reader.readNumber() == CELL) {
              readUnheldCell(reader, opened, known, held, getValues);
            } else {
              readUnheldTotal(id, readTotal(reader), opened, known, held, getValues);
            }
          } catch (MalformedDataException e) {
            // Only a modified peer seals such content, and no other device could have refused it.
          }
        });
    return values;
  }

  private static void readUnheldCell(
      BinaryReader reader,
      LossSealer.OpenedValue opened,
      RowHistory known,
      RowState held,
      Supplier<Map<String, @Nullable Object>> getValues) {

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
      Increments.SessionTotal total,
      LossSealer.OpenedValue opened,
      RowHistory known,
      RowState held,
      Supplier<Map<String, @Nullable Object>> getValues) {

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
            sealer.openValue(tableId.concat(key), known.losses().get(id)),
            sealer.openValue(tableId.concat(key), losses.get(seenId)))) {
      BinaryReader reader = part == null ? null : part.readContent();
      if (reader != null && reader.readNumber() == TOTAL) {
        parts.add(readTotal(reader));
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

  private static ByteString encodeTotal(Increments.SessionTotal total) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeNumber(TOTAL);
    writer.writeBytes(total.anchor().author().bytes());
    writer.writeVersion(total.anchor());
    writer.writeText(total.columnId());
    writer.writeFixed(total.sessionId(), Long.BYTES);
    writer.writeNumber(total.count());
    writer.writeFixed(total.sum(), Long.BYTES);
    return writer.takeBytes();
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

  private void addLoss(MachineId author, PlainLoss loss) {
    unsealedByAuthor.computeIfAbsent(author, unused -> new ArrayList<>()).add(loss);
  }
}
