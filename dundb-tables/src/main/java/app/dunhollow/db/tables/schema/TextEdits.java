package app.dunhollow.db.tables.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Replacements of disjoint character ranges in SQL text. */
final class TextEdits {
  private record Edit(int start, int end, String sql) {}

  private final List<Edit> edits = new ArrayList<>();

  void insertText(int offset, String sql) {
    replaceRange(offset, offset, sql);
  }

  void replaceRange(int start, int end, String sql) {
    edits.add(new Edit(start, end, sql));
  }

  String applyTo(String sql) {
    edits.sort(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end));
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (Edit edit : edits) {
      text.append(sql, offset, edit.start()).append(' ').append(edit.sql()).append(' ');
      offset = edit.end();
    }
    return text + sql.substring(offset);
  }
}
