# A reader waited forever for a member that had got its snapshot elsewhere

- **Found by:** simulator seed 70326.
- **Symptom:** A restored member had every row, but reported `SYNC_STALLED` instead of `caught_up`.
- **Cause:** A reader without a snapshot withholds the commits that the member's invitation excludes, until the member reports a snapshot. The member
  reported only one that arrived during the session. This one had arrived from a nearer peer, between the dial and the reader's answer.
- **Fix:** The session compares the snapshot with that at the start of its dial.
- **Test:** `OutdatedOpeningTest`, which fails without the fix.
