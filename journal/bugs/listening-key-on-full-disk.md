# A restored device could not start on a full disk when its port changed keys

- **Found by:** a model that tested the fixes independently.
- **Symptom:** `dundb node` exited with "Cannot write key-generations", so it did not resume once there was space.
- **Cause:** The start saves which key has the configured port, and a failure of that write ended the start.
- **Fix:** The previous selection stays in effect until a later start or stop can save the new one.
- **Test:** `ListeningKeyTest`.
- **Cost:** None.
