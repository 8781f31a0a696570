# Hibernate's default time values have the limits of SQLite

- **Found by:** models that tested the clients independently.
- **Symptom:** Another zone reads another `LocalDateTime`. `year(d)` is NULL, `d > current_date` misses future dates, and a
  merged entity with a `@Version Instant` is stale.
- **Cause:** Hibernate binds these values as `Timestamp` and `Date`, whose documented forms are whole milliseconds. Its
  SQLite dialect assumes text and microseconds.
- **Fix:** None. The `LocalDateTime` is an open bug, because no stored value may depend on the writer's zone.
  The driver alone cannot fix it. For a `LocalDateTime` it gets the same `setTimestamp` and `getTimestamp` calls as
  for a `Timestamp`, which must read back as the same instant in every zone. The dialect's SQL is valid, and has SQLite's
  result. DunDB promises to work with Hibernate as a SQLite database, and a plain file with sqlite-jdbc has all four
  symptoms. The manual gives the setting and the annotation that remove them.
- **Test:** `HibernateTimeTest` compares both databases, checks that advice, and marks the open bug.
- **Cost:** None.
- **Alternatives:** A dialect or a default setting of DunDB's own would modify Hibernate, and mix two forms in each existing
  column, which [deletes rows](hibernate-setting-mixes-date-forms.md). No migration can convert them, because neither the
  Java type nor the writer's zone is stored.
