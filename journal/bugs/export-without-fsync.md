# `dundb export` did not sync its file

- **Found by:** a model that read the code while it tested the clients independently.
- **Symptom:** A power loss after the command could leave an empty file.
- **Cause:** The download was renamed without an fsync.
- **Fix:** The command syncs the file before the rename, and the directory after it.
- **Test:** `UserCommandsTest#exportSyncsItsFileAndDirectory`.
- **Cost:** Two fsyncs.
