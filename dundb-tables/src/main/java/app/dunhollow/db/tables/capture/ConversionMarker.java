package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.PayloadDecoder;
import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a mark to each row whose totals a conversion has read but cannot list. As those of a {@link
 * DropMarker}, the marks go into commits that precede the migration, but they hide no row.
 */
final class ConversionMarker {
  private final VersionSource versions;
  private final List<ByteString> payloads = new ArrayList<>();
  private PayloadEncoder encoder;
  private Version version = Version.ZERO;
  private long byteCount;

  ConversionMarker(VersionSource versions) {
    this.versions = versions;
    encoder = new PayloadEncoder(versions.getAuthor());
  }

  /** Stores the marks of {@code conversion}, and returns their payloads. */
  List<ByteString> markRows(ColumnConversion conversion, TableStore store, Merger merger) {
    if (conversion.hasAllSums()) {
      return payloads;
    }
    store
        .getRows(conversion.tableId())
        .scanStates(
            (key, state) -> {
              if (conversion.needsMark(key, state)) {
                markRow(conversion, key, state);
              }
            });
    finishPayload();
    for (ByteString payload : payloads) {
      merger.mergeUpdates(PayloadDecoder.decodePayload(payload, versions.getAuthor()).rows());
    }
    store.prepareForLocalWrites();
    return payloads;
  }

  private void markRow(ColumnConversion conversion, ByteString key, RowState state) {
    if (!version.isAfter(state.getHighestVersion())) {
      version = versions.createVersion(state.getHighestVersion());
    }
    ByteString mark = DropMarks.createMark(state);
    RowState change =
        new RowState(Base.NONE, Map.of(conversion.getMarkColumnId(), new Cell(version, mark)));
    encoder.addRow(new RowUpdate(conversion.tableId(), key, change, Set.of()));
    byteCount += DropMarker.ROW_OVERHEAD_BYTES + key.size() + mark.size();
    if (byteCount >= DropMarker.MAX_PART_BYTES) {
      finishPayload();
    }
  }

  private void finishPayload() {
    if (encoder.getRowCount() > 0) {
      payloads.add(encoder.finishPayload(null, List.of()));
      encoder = new PayloadEncoder(versions.getAuthor());
      byteCount = 0;
    }
  }
}
