# The CLI exited with 0 when its output was lost

- **Found by:** a model that tested the clients independently.
- **Symptom:** `dundb recovery add > /dev/full` succeeded, and nobody had the key, which only itself can replace.
- **Cause:** `PrintWriter` records a failure instead of throwing it, and nothing checked that record.
- **Fix:** `Main` checks it after every command. A new recovery key that cannot be printed goes to standard error.
- **Test:** `UserCommandsTest#unwritableOutputFailsTheCommandAndPreservesTheRecoveryKey`.
- **Cost:** In that case the key can reach a log. A pipe that its reader closes early now gives exit code 1.
