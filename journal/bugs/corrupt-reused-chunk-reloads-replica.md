# A corrupt chunk in a new snapshot reloaded the replica

- **Found by:** simulator seed 39320802.
- **Symptom:** A device reported `STORAGE_FAILURE` and reloaded its group, although no row or commit was damaged.
- **Cause:** A stored chunk became corrupt during a build. The verification of the finished snapshot read it, and nothing handled that exception.
- **Fix:** Such a snapshot counts as invalid, so it replaces no log item, and the next build does not use its base.
- **Test:** That seed, in `regression-seeds.csv`.
