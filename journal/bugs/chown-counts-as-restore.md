# A change of the data directory's owner counted as a restore

- **Found by:** a model that listed the known bugs.
- **Symptom:** After `chown -R`, limited invitations expired, and a device got a new id.
- **Cause:** The marker file's fingerprint has its change time, which a change of the owner alters.
- **Fix:** A clean stop renews the marker, and writes a stop record with the new marker's record and its own inode number and birth
  time. A start accepts that in place of the marker, and deletes it. So no restored file has that birth time.
- **Test:** `RestoreDetectorTest.changeOfOwnerIsNoRestore`, and `restoreInPlaceIsDetected` for the opposite case.
- **Cost:** Three small files are written at each stop.
- **Limit:** After a crash, it still counts as a restore. Overwriting the files with a backup of the same run leaves the same
  inodes, birth times and modification times, and a state in which that run could have crashed. Without birth times it counts
  too, because ext4 gave a deleted and restored marker its old inode number.
