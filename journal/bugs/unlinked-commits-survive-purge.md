# Two commits survived a purge on a device that had returned

- **Found by:** the simulator, seed 43100358 (`PURGE_ERASES`).
- **Symptom:** a device kept two old commits of another author, although it had erased below the purge's checkpoint.
- **Cause:** it knew that author's later commits only from a snapshot, so it had to infer that the old ones precede them. It tried that only against its
  heaviest snapshot, which was its own concurrent proposal.
- **Fix:** an erasure starts with that inference against the checkpoint.
- **Test:** the seed.
