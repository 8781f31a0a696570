# One changed bit in the WAL silently dropped all later commits

- **Found by:** a model that replayed public bug reports and disk faults.
- **Symptom:** After a crash and one changed bit, a device had 0 of 20 acknowledged rows, and reported nothing.
- **Cause:** SQLite takes the first invalid frame for the torn write of a crash.
- **Fix:** Before the open, `WalDamage` looks for commits that were provably synced: a valid frame follows them, or the
  WAL index counts them. If SQLite would drop one, the device logs an error, keeps a copy of the WAL, gives its frames
  valid checksums, and rebuilds the file as after the loss of log records. The checksums of records and rows then decide
  what is intact. An index without its WAL counts as a loss too.
- **Test:** `DamagedWalTest`.
- **Cost:** A start after a crash reads the WAL twice.
- **Failed attempt:** A model that tested this fix independently zeroed the header, whose checksum of zero then passed. The
  magic number is now checked too.
- **Limits:** Without a current index, as after a power failure, damage to the last commit looks like a torn write. A
  directory that has lost both files looks like one after a checkpoint.
