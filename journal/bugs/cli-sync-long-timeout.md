# `dundb sync` failed after 120 s whatever its timeout

- **Found by:** a model that tested the clients independently.
- **Symptom:** With `--timeout 130` it reported "No response" and exit code 1.
- **Cause:** The command did not tell its HTTP client how long the server would wait.
- **Fix:** It passes that time.
- **Test:** `SyncCommandTest`.
- **Cost:** None.
