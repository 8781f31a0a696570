# A JDBC transaction that changed threads corrupted the log

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** `commit` threw although it took effect, and later writes did not replicate.
- **Cause:** The lock remembered the thread of the first write as its owner. That thread could read the replica without
  exclusion while another one committed. It was also refused unrelated writes, and the new thread deadlocked when it
  read the membership.
- **Fix:** A JDBC transaction owns the lock itself. Any thread reads the replica under the transaction's monitor, and
  any write waits for its end.
- **Test:** `JdbcConcurrencyTest`.
- **Cost:** A write that is really nested in a JDBC transaction fails with `BUSY` after 30 s instead of at once.
