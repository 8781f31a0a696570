package app.dunhollow.db;

/** What a member may do. Every member can query, leave, and link a device of its own. */
public enum Role {
  /** A writer that can also invite, remove, change roles and drop tables. */
  ADMIN,
  /** Can change rows and add to the schema. */
  WRITER,
  /** Cannot write. */
  READER
}
