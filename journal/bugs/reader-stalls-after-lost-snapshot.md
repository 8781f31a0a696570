# A reader with a corrupt snapshot received nothing from its restored inviter

- **Found by:** simulator seed 1107389; a model that tested the known issues independently showed it on real processes.
- **Symptom:** The reader reported `SYNC_STALLED`, and got no new row.
- **Cause:** It had truncated its log before the snapshot, so it looked like a joiner. The inviter withheld its commits
  until it could send a snapshot with the deletions that the invitation requires, but had lost those.
- **Fix:** The reader's summary states that its tables still hold that snapshot. A peer without the deletions then
  treats it like any member: it sends its commits, and the reader's tombstones keep deleted values out of its tables.
- **Test:** `RestoredInviterTest.readerReceivesANewWrite`.
- **Cost:** One field in `LogSummary`. If the reader must rebuild its tables before any peer returns the deletions, it
  shows the deleted values, as its inviter does.
