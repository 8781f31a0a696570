package app.dunhollow.db.tables.row;

import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** The latest update of one column of a row. */
public record Cell(Version version, @Nullable Object value) {
  static Cell selectWinner(Cell first, Cell second) {
    int order = first.version.compareTo(second.version);
    if (order == 0) {
      order =
          Values.compareContent(
              Collections.singletonMap("", first.value),
              Collections.singletonMap("", second.value));
    }
    return order >= 0 ? first : second;
  }
}
