# An Error caused a badly signed commit

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** After a brief OutOfMemoryError, peers refused all further commits with "Entry has an invalid signature".
- **Cause:** An interrupted hash left its input in the thread's digest, so the next hash was wrong, and was signed and
  stored.
- **Fix:** Each hash resets the digest first.
- **Test:** `HashesTest`.
- **Cost:** None.
