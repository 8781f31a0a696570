# A recovery key stayed in the file after its erasure

**Found by** a test for accounts that tries the device's storage key at every offset of every file.

**Symptom.** After a join with a recovery key, the whole disk of the device still yielded that key, although the gate record no longer had it. An account key stayed in the same way after a restore.

**Cause.** The former gate record remained in the WAL, and in `_dundb_recent`, the ring that buffers the latest records. Emptying the WAL and rewriting the file did not help, because the ring's slots are live rows.

**Fix.** The commit that erases a recovery key also empties the ring, rewrites a file of up to 32 MB, and empties the WAL. An account key never enters a group's file: its joins store a ticket.

**Tests.** `AccountRemovalTest.noFileOfARunningDeviceKeepsAGroupsRecoveryKey` and `noFileOfADeviceHasTheAccountKeyAfterARestoreOrAReplacement`.

**Cost.** One rewrite after a recovery. A larger file can keep a copy in a page from which SQLite had moved the record.
