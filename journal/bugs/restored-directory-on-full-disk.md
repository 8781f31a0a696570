# A restored directory could not start on a full disk

- **Found by:** a model that read the code. It was reproduced with real processes on a small tmpfs.
- **Symptom:** Opening the device failed with `STORAGE_FAILURE`, so it did not resume once there was space.
- **Cause:** The first start after a restore writes the salt of a new key, and any failure of that write ended the start.
- **Fix:** The device starts with the key in memory. No group opens, and so nothing is signed for one, until the write has succeeded.
  Until then the groups fail with `STORAGE_FULL`, and are retried like any other.
- **Test:** `GroupOpeningTest.groupsOfARestoredDirectoryWaitUntilItsNewKeyIsSaved`, which fills no real volume.
- **Cost:** That start cannot renew the restore marker, so the next one counts as another restore and adds another key.
