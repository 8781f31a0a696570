# A builder certified its own purge before the other writers could object

- **Found by:** simulator seed 43200740 (`ERASURE_LOSES_NOTHING`).
- **Symptom:** a builder with a faulty snapshot and a faulty comparison erased its own log, while two objections were on their way. The other machines kept theirs.
- **Cause:** its timeout of 10 s began at the proposal, and slow hosts needed 9 s to store the checkpoint.
- **Fix:** the timeout begins once a majority of the hosts stores it. It remains a timeout: a purge does not wait for a writer that is offline.
- **Test:** that seed.
