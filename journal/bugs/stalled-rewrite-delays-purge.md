# One stall of a small host delayed its next purges by minutes

- **Found by:** two timeouts of `PurgeTest` on an overloaded machine. Its logs have pauses of 2.7 s, but not the rewrites' durations. A delay of 1.5 s in each rewrite reproduces the one at a second purge. The other, at a first purge, was not reproduced; it fits a second rewrite, or [a later checkpoint](purge-never-reported.md).
- **Symptom:** `erased_before` stayed null for over 60 s.
- **Cause:** A host pauses for 50 times the duration of its last rewrite of the files, and that duration included any stall.
- **Fix:** The duration counts only up to 200 ms and the files' size at 5 MB/s.
- **Test:** `RocksDbFileEraserTest`.
- **Cost:** A disk that is slower than that spends over 2% of its time on rewrites.
