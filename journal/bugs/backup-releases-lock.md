# Copying the data directory released its lock

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** After an app zipped its own directory, a second process could open it, and later acknowledged writes were
  lost.
- **Cause:** Closing any descriptor of a file ends the whole process's POSIX locks on it.
- **Fix:** The lock file holds the owner's process id. A process that gets the POSIX lock also checks in `/proc` whether
  that process has this file open.
- **Test:** `DirectoryLockTest`.
- **Cost:** The lock file has 8 bytes. The check has no effect without `/proc`, as on macOS, or across process id
  namespaces.
- **Alternatives:** Java has no `flock`, and Android API 26 has neither Unix sockets in `java.net` nor `ProcessHandle`.
  A process id with its start time would also lock a copy of the directory.
