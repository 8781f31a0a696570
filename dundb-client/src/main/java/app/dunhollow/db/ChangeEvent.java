package app.dunhollow.db;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What has changed in a group since the previous event.
 *
 * @param tables the tables whose rows or definitions changed
 * @param schemaChanged whether a table, a column, an index or a view was added or dropped
 * @param membersChanged whether members, devices, roles or invitations changed
 * @param conflictsChanged whether {@link Group#getConflicts} has new elements
 */
public record ChangeEvent(
    Set<String> tables, boolean schemaChanged, boolean membersChanged, boolean conflictsChanged) {
  /** Copies {@code tables} in alphabetical order. */
  public ChangeEvent {
    tables = Collections.unmodifiableSet(new TreeSet<>(tables));
  }
}
