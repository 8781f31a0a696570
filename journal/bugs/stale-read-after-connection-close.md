# Closing a busy JDBC connection caused stale reads

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** After another thread closed a connection during its query, unrelated queries missed acknowledged writes.
- **Cause:** The close returned the SQLite connection to the pool while its statement ran. A connection that was closed
  while it waited for the write lock also kept that lock forever.
- **Fix:** The close waits for the running query. A transaction that starts on a closed connection is rolled back.
- **Test:** `JdbcConcurrencyTest.closeOfABusyConnectionDoesNotShareItsSnapshot` and
  `closeOfAConnectionThatWaitsForTheWriteLockReleasesIt`.
- **Cost:** `close` can block for the duration of one statement.
