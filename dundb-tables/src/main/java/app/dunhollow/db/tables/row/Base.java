package app.dunhollow.db.tables.row;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The insert or delete that decides whether a row exists. The greatest base wins.
 *
 * @param anchor where the operation is ordered: its own version for an insert or a delete; the
 *     delete that its author saw, or zero, for an insert-if-absent
 * @param floor cells at or below this version are hidden
 * @param values the inserted values by lower-case column name, without the primary key
 */
public record Base(
    Kind kind,
    Version anchor,
    Version version,
    Version floor,
    Map<String, @Nullable Object> values) {
  /** In the order in which bases with equal anchors win. Ordinals are part of the formats. */
  public enum Kind {
    /** Only updates of the row have arrived. */
    NONE,
    INSERT,
    /** A dropped table deletes each row at the row's own version, so this follows INSERT. */
    DELETE,
    SEED,
    INSERT_IF_ABSENT;

    private static final List<Kind> ALL = List.of(values());

    public int getCode() {
      return ALL.indexOf(this);
    }

    /** Reverses {@link #getCode}. */
    public static Kind fromCode(int code) {
      MalformedDataException.checkData(code >= 0 && code < ALL.size(), "unknown row operation");
      return ALL.get(code);
    }
  }

  public static final Base NONE =
      new Base(Kind.NONE, Version.ZERO, Version.ZERO, Version.ZERO, Collections.emptyMap());

  public static Base forInsert(Version version, Map<String, @Nullable Object> values) {
    return new Base(Kind.INSERT, version, version, version, values);
  }

  public static Base forDelete(Version version) {
    return new Base(Kind.DELETE, version, version, version, Collections.emptyMap());
  }

  public boolean hasRow() {
    return kind != Kind.NONE && kind != Kind.DELETE;
  }

  /** Returns whether the anchor and the floor can differ from the version. */
  public boolean hasOwnAnchor() {
    return kind == Kind.SEED || kind == Kind.INSERT_IF_ABSENT;
  }

  /** Returns whether the versions are in the order that a base with its own anchor requires. */
  public boolean hasOrderedVersions() {
    return version.isAfter(floor) && !anchor.isAfter(floor);
  }

  /** Returns whether this base replaces {@code other}. */
  public boolean winsOver(Base other) {
    int order = anchor.compareTo(other.anchor);
    order = order != 0 ? order : kind.compareTo(other.kind);
    // Of two inserts-if-absent, the earlier one finds the row absent.
    order = order != 0 ? order : other.version.compareTo(version);
    order = order != 0 ? order : floor.compareTo(other.floor);
    return order > 0;
  }

  public Base withValues(Map<String, @Nullable Object> newValues) {
    return new Base(kind, anchor, version, floor, newValues);
  }
}
