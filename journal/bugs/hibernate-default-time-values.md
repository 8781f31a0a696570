# Hibernate's default time values have the limits of SQLite

- **Found by:** models that tested the clients independently.
- **Symptom:** Another zone reads another `LocalDateTime`. `year(d)` is NULL, `d > current_date` misses future dates, and a
  merged entity with a `@Version Instant` is stale.
- **Cause:** Hibernate binds these values as `Timestamp` and `Date`, whose documented forms are whole milliseconds. Its
  SQLite dialect assumes text and microseconds.
- **Fix:** The driver gets the same calls for a `LocalDateTime` as for a `Timestamp`, which must keep its instant. So `dundb-hibernate` registers a type that binds it as text,
  and asks each statement's connection whether its group has that form. The founding record decides, so no stored value moves and no two devices disagree.
  For the other three symptoms, which plain SQLite has too, the manual gives a setting and an annotation.
- **Test:** `HibernateTimeTest`, with Hibernate 7.4 only.
- **Still open:** Earlier groups keep instants. A prototype that converted them in UTC read a stored 09:00 as 14:00, and no longer found it by `=`.
- **Cost:** A jar of two classes, and a scan of an import's date-time columns. An import decides by the presence of such text.
- **Alternatives:** A dialect or a default setting of DunDB's own would modify Hibernate, and mix two forms in each existing
  column, which [deletes rows](hibernate-setting-mixes-date-forms.md). No migration can convert them, because neither the
  Java type nor the writer's zone is stored.
