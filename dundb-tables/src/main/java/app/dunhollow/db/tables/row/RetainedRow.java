package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the tombstone of a named migration's DELETE keeps of its row, so that any writer can restore
 * the row from its state alone. That tombstone directly follows the row's base, so it removes no
 * update, and loses to every delete of an app. See journal/named-migrations.md.
 *
 * @param baseVersion that of the insert which an app has written
 * @param formerAnchors those of the increments that belong to this row
 * @param values those that the tombstone has replaced; empty once the row is restored
 * @param seenFingerprints those of the updates that the DELETE has seen
 */
public record RetainedRow(
    Version baseVersion,
    List<Version> formerAnchors,
    Map<String, @Nullable Object> values,
    Set<Integer> seenFingerprints) {
  /** The author of these changes on every device, so that their runs coincide. It is no key. */
  public static final MachineId AUTHOR = createAuthor();

  private static final String COLUMN_ID = "_dundb_retained";
  private static final String REFERENCE_PREFIX = "_dundb_reference_";

  // The low bits of the salts, which order the changes that follow one version.
  private static final int DELETE_SALT = 0;
  private static final int RESTORE_SALT = 1;
  private static final int MARK_SALT = 2;
  private static final int RESTORED_MARK_SALT = 3;
  private static final int REFERENCE_SALT = 4;
  private static final int RESTORED_REFERENCE_SALT = 5;

  /** Returns null unless such a DELETE has deleted {@code state}, or it has been restored since. */
  public static @Nullable RetainedRow find(RowState state) {
    Cell cell = state.cells().get(COLUMN_ID);
    if (cell == null
        || !isDerived(state.base().version())
        || !(cell.value() instanceof ByteString bytes)) {
      return null;
    }
    try {
      BinaryReader reader = new BinaryReader(bytes);
      Version baseVersion = reader.readVersionWithAuthor();
      List<Version> anchors = new ArrayList<>();
      for (int count = reader.readCount(); count > 0; count--) {
        anchors.add(reader.readVersionWithAuthor());
      }
      Map<String, @Nullable Object> values = reader.readValues();
      Set<Integer> fingerprints = new HashSet<>();
      while (reader.hasRemaining()) {
        fingerprints.add((int) reader.readFixed(Integer.BYTES));
      }
      return new RetainedRow(baseVersion, anchors, values, fingerprints);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Returns whether {@code version} belongs to such a DELETE, to its actions or to a restore. */
  public static boolean isDerived(Version version) {
    return MigrationStage.isResult(version) && version.author().equals(AUTHOR);
  }

  /** Returns whether such a DELETE has changed the base or a reference of {@code state}. */
  public static boolean isAffected(RowState state) {
    return isDerived(state.base().version())
        || state.cells().values().stream().anyMatch(cell -> isDerived(cell.version()));
  }

  /** Returns the change with which the DELETE of {@code stage} removes the row {@code held}. */
  public static RowState createDelete(RowState held, int stage) {
    Version tombstone = deriveVersion(held.base().version(), stage, DELETE_SALT);
    Version markVersion = withSalt(tombstone, MARK_SALT);
    RetainedRow former = find(held);
    List<Version> anchors = new ArrayList<>(former == null ? List.of() : former.formerAnchors);
    anchors.add(held.base().anchor());
    Map<String, @Nullable Object> values = new TreeMap<>();
    Set<Integer> fingerprints = new HashSet<>();
    for (String columnId : held.listColumns()) {
      Cell cell = held.findVisibleCell(columnId);
      if (cell == null || columnId.equals(COLUMN_ID) || columnId.equals(Increments.COLUMN_ID)) {
        continue;
      }
      if (cell.version().isAfter(tombstone)) {
        fingerprints.add(cell.version().computeFingerprint());
      } else {
        values.put(columnId, cell.value());
      }
    }
    RetainedRow row =
        new RetainedRow(
            former == null ? held.base().version() : former.baseVersion,
            anchors,
            values,
            fingerprints);
    RowState change =
        new RowState(Base.forDelete(tombstone), Map.of(COLUMN_ID, row.toCell(markVersion)));
    return change.merge(row.moveIncrements(held.cells().get(Increments.COLUMN_ID), change));
  }

  /** Returns the change with which a foreign key action of {@code stage} assigns {@code values}. */
  public static RowState createAction(
      RowState held, Map<String, @Nullable Object> values, int stage) {
    Map<String, Cell> cells = new HashMap<>();
    values.forEach(
        (columnId, value) -> {
          Cell former = held.findVisibleCell(columnId);
          Version version =
              deriveVersion(
                  former == null ? held.base().version() : former.version(), stage, REFERENCE_SALT);
          cells.put(columnId, new Cell(version, value));
          if (former != null) {
            cells.put(getReferenceColumnId(columnId), new Cell(version, former.value()));
          }
        });
    return new RowState(Base.NONE, cells);
  }

  /**
   * Returns the cell that reverts a foreign key action on {@code columnId} of the visible row
   * {@code state}; null if the column has another value since.
   */
  public static @Nullable Cell findFormerReference(RowState state, String columnId) {
    Cell cell = state.findVisibleCell(columnId);
    Cell former = state.findVisibleCell(getReferenceColumnId(columnId));
    return cell == null
            || former == null
            || !isDerived(cell.version())
            || !cell.version().equals(former.version())
        ? null
        : new Cell(withSalt(cell.version(), RESTORED_REFERENCE_SALT), former.value());
  }

  /** Returns the latest version in {@code state} that a device has authored. */
  public static Version findAuthoredVersion(RowState state) {
    RetainedRow row = find(state);
    return state.cells().values().stream()
        .map(Cell::version)
        .filter(version -> !isDerived(version))
        .reduce(row == null ? state.base().version() : row.baseVersion, Version::max);
  }

  /**
   * Returns {@code state} as the statement of {@code stage} reads it: with its row, if only a later
   * DELETE has removed that.
   */
  public static RowState getStateAt(RowState state, int stage) {
    RetainedRow row =
        state.isVisible() || MigrationStage.getStage(state.base().version()) <= stage
            ? null
            : find(state);
    return row == null ? state : state.merge(row.createRestore(state));
  }

  /** Returns the change that restores the row of the tombstone {@code state}. */
  public RowState createRestore(RowState state) {
    Version version = withSalt(state.base().version(), RESTORE_SALT);
    Cell mark =
        new RetainedRow(baseVersion, formerAnchors, Collections.emptyMap(), Set.of())
            .toCell(withSalt(version, RESTORED_MARK_SALT));
    return new RowState(Base.forInsert(version, values), Map.of(COLUMN_ID, mark));
  }

  /** Returns whether the DELETE lacked the update {@code cell}. */
  public boolean isUnseen(Cell cell) {
    return !isDerived(cell.version())
        && !seenFingerprints.contains(cell.version().computeFingerprint());
  }

  /**
   * Returns whether the increments at {@code anchor} count in the restored row of {@code state}.
   */
  public boolean ownsAnchor(RowState state, Version anchor) {
    // Devices that held different inserts of one key have written different tombstones.
    return formerAnchors.contains(anchor)
        || (isDerived(anchor)
            && MigrationStage.getStage(anchor) == MigrationStage.getStage(state.base().version()));
  }

  /**
   * Returns the change that adds those of {@code increments} which the base of {@code state} has
   * discarded to the restored row. It is empty if {@code state} has them all.
   */
  public RowState moveIncrements(@Nullable Cell increments, RowState state) {
    Version anchor = withSalt(state.base().version(), RESTORE_SALT);
    Cell cell =
        Increments.moveTotals(
            increments,
            former -> ownsAnchor(state, former),
            state,
            anchor,
            withSalt(anchor, MARK_SALT));
    return cell == null
        ? RowState.EMPTY
        : new RowState(Base.NONE, Map.of(Increments.COLUMN_ID, cell));
  }

  private Cell toCell(Version version) {
    BinaryWriter writer = new BinaryWriter();
    writeVersion(writer, baseVersion);
    writer.writeNumber(formerAnchors.size());
    formerAnchors.forEach(anchor -> writeVersion(writer, anchor));
    writer.writeValues(values);
    seenFingerprints.stream().sorted().forEach(bits -> writer.writeFixed(bits, Integer.BYTES));
    return new Cell(version, writer.toByteString());
  }

  private static void writeVersion(BinaryWriter writer, Version version) {
    writer.writeBytes(version.author().bytes());
    writer.writeVersion(version);
  }

  /** Returns a version after {@code former} and, if possible, before every edit of it. */
  private static Version deriveVersion(Version former, int stage, int salt) {
    Version version =
        new Version(
            former.timestamp(), former.overflow(), AUTHOR, MigrationStage.addToSalt(stage, salt));
    return version.isAfter(former) ? version : former.createNext(0, AUTHOR, version.salt());
  }

  private static Version withSalt(Version version, int salt) {
    return new Version(
        version.timestamp(),
        version.overflow(),
        AUTHOR,
        MigrationStage.addToSalt(MigrationStage.getStage(version), salt));
  }

  /** A column id can have the maximum length of a name already. */
  private static String getReferenceColumnId(String columnId) {
    return REFERENCE_PREFIX + Integer.toHexString(columnId.hashCode());
  }

  /** The greatest id, so that its versions follow all others with their timestamp. */
  private static MachineId createAuthor() {
    byte[] bytes = new byte[MachineId.LENGTH];
    Arrays.fill(bytes, (byte) -1);
    return new MachineId(Bytes.wrap(bytes));
  }
}
