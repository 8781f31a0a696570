package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Lets a statement that runs again get the same assigned keys or UUIDs. */
public final class GeneratedValues<T> {
  private final List<T> values = new ArrayList<>(0);
  private int index;

  public int getCount() {
    return values.size();
  }

  void rewind() {
    index = 0;
  }

  /** Returns the next value of an earlier run, or else one of {@code generator}. */
  T takeValue(Supplier<T> generator) {
    if (index == Limits.MAX_COMMIT_VALUES) {
      return generator.get();
    }
    if (index == values.size()) {
      values.add(generator.get());
    }
    return values.get(index++);
  }
}
