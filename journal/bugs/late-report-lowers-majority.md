# A late report of a host kept a write from becoming replicated

- **Found by:** simulator seed 20431, as `TIMELY_CONVERGENCE`. Seed 10878 had the same symptom.
- **Symptom:** All three hosts had stored a device's entries, but its status stayed at `SYNC_STALLED` with `replicated` false.
- **Cause:** A host forwarded two appends 5 ms apart, and both other hosts reported the second before the first. `GroupForwarder` kept
  the prefix of the report that arrived last, so the majority position stayed one entry short, and no further report was due.
- **Fix:** It keeps the prefix of the append that was sent last. Positions cannot order them, because a log can be truncated.
- **Test:** That seed in `regression-seeds.csv`.
- **Cost:** One small object for each append.
