package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Binds the declared names of tables, or of one table's columns, to their ids. A name means its
 * latest owner. But if the app also declares a former name of that owner, it dates from the time of
 * that name, and means the owner of that time.
 */
final class NameBindings<T> {

  /** The owners of each declared name, the latest first. */
  private final Map<String, List<T>> owners = new LinkedHashMap<>();

  private final Function<T, List<String>> listNames;
  private final BiPredicate<T, T> coexisted;

  /**
   * Creates bindings without names.
   *
   * @param listNames returns the names that an owner has had, the latest first
   * @param coexisted whether its second argument existed before the last migration of its first
   */
  NameBindings(Function<T, List<String>> listNames, BiPredicate<T, T> coexisted) {
    this.listNames = listNames;
    this.coexisted = coexisted;
  }

  void addName(String name, Collection<T> latestFirst) {
    owners.put(name, new ArrayList<>(new LinkedHashSet<>(latestFirst)));
  }

  /** Returns the declared name of each bound owner. The other names are new or dropped. */
  Map<T, String> resolveNames() {
    Map<T, String> names = new LinkedHashMap<>();
    owners.forEach(
        (name, candidates) -> {
          if (!candidates.isEmpty()) {
            bindName(name, candidates.remove(0), names);
          }
        });
    return names;
  }

  private void bindName(String name, T owner, Map<T, String> names) {
    String rival = names.putIfAbsent(owner, name);
    if (rival == null) {
      return;
    }
    List<String> history = listNames.apply(owner);
    String later =
        history.stream().filter(List.of(name, rival)::contains).findFirst().orElse(rival);
    String earlier = later.equals(name) ? rival : name;
    List<T> previous = requireNonNull(owners.get(later));
    // An owner that had the later name before the earlier one only passed through a temporary name.
    if (!previous.isEmpty()
        && history.lastIndexOf(later) < history.lastIndexOf(earlier)
        && coexisted.test(previous.get(0), owner)) {
      names.put(owner, earlier);
      bindName(later, previous.remove(0), names);
    } else {
      names.put(owner, later);
    }
  }
}
