# A damaged row or index changed the rows of healthy members

- **Found by:** a model that checked earlier suspicions on real processes.
- **Symptom:** After one changed bit in a stopped device's file, a query returned the wrong value, and an `UPDATE`
  replicated it, or changed a row that did not match.
- **Cause:** A statement verifies only the checksums of the rows that it changes, and trusts every index.
- **Fix:** Each open verifies all rows and runs `PRAGMA integrity_check`, and damage starts a rebuild. Up to 16 MiB,
  that precedes the first statement. A larger file is verified in the background, so that a restart accepts writes at
  once.
- **Test:** `DamagedRecordTest`.
- **Cost:** Each open reads the whole file.
- **Limits:** The bug remains for damage that arises while the group is open, and for a larger file until its
  verification ends. Only page checksums would close that gap, and SQLite's checksum VFS is not in the driver's native
  libraries.
- **Rejected:** The driver does not tell which rows a statement has read. Verifying its whole table and indexes took 680 ms
  for 100,000 rows, against 0.2 ms for the indexed query, on a loaded machine. Verifying before a commit is sent comes too late,
  because that commit is acknowledged.
