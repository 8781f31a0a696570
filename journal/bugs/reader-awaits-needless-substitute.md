# A device never catches up with a reader that has nothing for it

- **Found by:** the simulator, seed 39300133 (`QUIESCENCE`, with `SYNC_STALLED`).
- **Symptom:** a device held every row, but waited for the rest of a reader's log.
- **Cause:** its dial listed only the tips that had changed. The reader could not prove that the device held a snapshot with deleted values, was
  not allowed to send that one, and could not build another.
- **Fix:** a sender that has to wait for a substitute first asks for the whole frontier, once per session.
- **Test:** the regression seed, which fails without the fix.
- **Cost:** one summary, in sessions that would otherwise wait for a snapshot.
