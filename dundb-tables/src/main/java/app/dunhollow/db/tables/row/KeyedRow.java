package app.dunhollow.db.tables.row;

import com.google.protobuf.ByteString;
import java.util.List;

/** A row's state with its primary key, both as values and as {@link RowKeys} encodes them. */
public record KeyedRow(List<Object> keyValues, ByteString key, RowState state) {
  public static KeyedRow fromEncodedKey(ByteString key, RowState state) {
    return new KeyedRow(RowKeys.decodeKey(key), key, state);
  }

  public KeyedRow withState(RowState newState) {
    return new KeyedRow(keyValues, key, newState);
  }
}
