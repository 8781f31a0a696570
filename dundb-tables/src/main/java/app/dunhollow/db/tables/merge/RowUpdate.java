package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.RowState;
import com.google.protobuf.ByteString;
import java.util.Set;

/**
 * The change of one row in a commit.
 *
 * @param overwritten fingerprints of the versions that the author saw and replaced
 */
public record RowUpdate(
    ByteString tableId, ByteString key, RowState change, Set<Integer> overwritten) {}
