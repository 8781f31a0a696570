package app.dunhollow.db.rig.dataset;

/** The kinds of value in a dataset, each with the SQL type of its column. */
public enum ColumnType {
  TEXT("TEXT"),
  /** Milliseconds since 1970. */
  TIMESTAMP("INTEGER"),
  /** 0 or 1. */
  BOOLEAN("INTEGER"),
  INTEGER("INTEGER"),
  REAL("REAL");

  private final String sqlType;

  ColumnType(String sqlType) {
    this.sqlType = sqlType;
  }

  String getSqlType() {
    return sqlType;
  }
}
