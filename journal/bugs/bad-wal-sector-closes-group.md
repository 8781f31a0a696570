# One unreadable sector of a WAL closed its group permanently

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** The group never opened, although the sector was far beyond the committed frames.
- **Cause:** The [search for damage](damaged-wal-drops-writes.md) reads the whole WAL, and any failed read ended the open.
- **Fix:** It reads zeros for such a sector. If SQLite or a repair needs the sector, it counts as destroyed after two
  minutes, as one of the database does.
- **Test:** `DamagedWalTest.badSectorAfterTheCommittedFramesIsNoDamage`, `badSectorOfACommittedFrameIsGivenUpAfterATimeout`.
- **Cost:** None. A sector of the WAL that fails while the group is open needs a restart.
