# A running upload was reported as `SYNC_STALLED`

- **Found by:** a model that tested the transport independently.
- **Symptom:** A 4 MB commit on a link of 2 Mbit/s caused the error after 8 s.
- **Cause:** Only a confirmation counted as progress.
- **Fix:** Each sent part of a commit or snapshot counts too.
- **Test:** `CaughtUpStatusTest#uploadOfOneLargeCommitIsNoStall`
- **Cost:** None.
