# The advice for Hibernate omitted two kinds of parameter

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** With `java_time_use_direct_jdbc`, a native `delete ... where due > :day` deleted an earlier row, and a
  `LocalTime` attribute equalled no parameter.
- **Cause:** Hibernate still binds these parameters as `java.sql` values. Plain SQLite gives the same results.
- **Fix:** docs/java-api.md says how to bind and map them. No code changed: the stored forms are released.
- **Test:** `HibernateTimeTest` runs both workarounds.
- **Cost:** None.
