# Two serializable transactions both committed an edit of one BLOB

- **Found by:** a model that tested the clients independently.
- **Symptom:** An app edited the array from `getBytes` in place, and the second transaction got no `BUSY`.
- **Cause:** `ReadTransaction` validated against the array that the app had edited.
- **Fix:** It keeps a hash of each result. JDBC already copies array parameters, and a watched query now does too.
- **Test:** `JdbcConnectionStateTest#editingAnArrayHidesNoConcurrentCommit`,
  `ListenerTest#liveQueryKeepsItsOwnCopyOfAnArray`.
- **Cost:** One hash per query, for up to 4 MiB of results.
