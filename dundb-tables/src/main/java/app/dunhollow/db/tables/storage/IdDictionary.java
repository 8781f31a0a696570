package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Short local numbers for table ids and machine ids, which every row's metadata repeats. */
final class IdDictionary {
  private final SqlConnection connection;
  private final Map<ByteString, Integer> numbers = new HashMap<>();
  private final List<ByteString> ids = new ArrayList<>();

  IdDictionary(SqlConnection connection) {
    this.connection = connection;
    connection
        .queryRows("SELECT id FROM _dundb_ids ORDER BY number")
        .forEach(row -> addId((ByteString) row.get(0)));
  }

  int getSize() {
    return ids.size();
  }

  /** Returns -1 for an id that no row uses. */
  long findNumber(ByteString id) {
    return numbers.getOrDefault(id, -1);
  }

  long assignNumber(ByteString id) {
    Integer number = numbers.get(id);
    if (number != null) {
      return number;
    }
    connection.execute("INSERT INTO _dundb_ids VALUES (?, ?)", (long) ids.size(), id);
    addId(Bytes.wrap(id.toByteArray()));
    return findNumber(id);
  }

  ByteString getId(int number) {
    return ids.get(number);
  }

  private void addId(ByteString id) {
    numbers.put(id, ids.size());
    ids.add(id);
  }
}
