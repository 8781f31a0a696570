package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.snapshot.format.Author;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import java.util.HashMap;
import java.util.Map;

/** Assigns the indexes by which chunks refer to the authors and column ids in the header. */
final class HeaderIndexes {
  private final HeaderBody.Builder header;
  private final Map<MachineId, Integer> authorIndexes = new HashMap<>();
  private final Map<String, Integer> columnIndexes = new HashMap<>();

  HeaderIndexes(HeaderBody.Builder header) {
    this.header = header;
    for (int index = 0; index < header.getAuthorsCount(); index++) {
      authorIndexes.putIfAbsent(new MachineId(header.getAuthors(index).getMachineId()), index);
    }
    for (int index = 0; index < header.getColumnIdsCount(); index++) {
      columnIndexes.putIfAbsent(header.getColumnIds(index), index);
    }
  }

  /** Returns a number that grows with each new index. */
  int getSize() {
    return header.getAuthorsCount() + header.getColumnIdsCount();
  }

  int assignAuthorIndex(MachineId author) {
    return authorIndexes.computeIfAbsent(
        author,
        key ->
            header.addAuthors(Author.newBuilder().setMachineId(author.bytes())).getAuthorsCount()
                - 1);
  }

  int assignColumnIndex(String columnId) {
    return columnIndexes.computeIfAbsent(
        columnId, key -> header.addColumnIds(columnId).getColumnIdsCount() - 1);
  }
}
