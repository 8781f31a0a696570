# A merged row grew until a peer could not merge it

- **Found by:** the developers, who documented it; a model reproduced it on real processes.
- **Symptom:** Over seven partitions a row reached 112 MB, and a device with a heap of 128 MiB stopped syncing.
- **Cause:** Each merge raised the limit on rows, so the next writes could enlarge the row again.
- **Fix:** An update can enlarge a row above 8 MiB by only 64 KiB.
- **Test:** `MergedConstraintTest.writeCannotEnlargeAnOversizedMergedRow`.
- **Cost:** A merge still holds the whole row, so many devices that each write 8 MB to it in one partition can exceed a
  small heap. Merging per column would change how rows are stored and verified.
