# A start was refused because of a thread's id

- **Found by:** one failure of `StoredDataTest` on a busy machine.
- **Symptom:** The first open of a data directory failed with "in use by another process". In a container, where each start has
  nearly the same small ids, a restart could fail in this way.
- **Cause:** The lock file names its last owner's process id. Linux gives threads ids from the same range, and `/proc/ID/fd` of a
  thread lists its process's descriptors. If a thread of the new process had the old id, the process found its own descriptor.
- **Fix:** An id that is listed in `/proc/self/task` is no other owner.
- **Test:** `DataDirectoryTest.opensAfterAProcessWhoseIdNowBelongsToAnOwnThread`. That this caused the one failure is an inference.
- **Cost:** None.
