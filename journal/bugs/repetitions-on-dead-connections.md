# Repetitions went to connections that a cut had ended

- **Found by:** simulator seed 8001915, once repetitions waited longer.
- **Symptom:** A heal over TCP took 12.7 s, although one of the session's 26 connections worked.
- **Cause:** A connection with a late packet was the last resort, not excluded, so it got the data whenever the working one's window was full.
- **Fix:** `PathSet.findPath` skips such connections while another exists. They count as late after 1.25 round trips, whenever the repetition is due.
- **Test:** that seed, in `regression-seeds.csv`.
- **Cost:** The slowest of 30 joins on `worst` without UDP took 0.3-0.9 s longer in three runs.
