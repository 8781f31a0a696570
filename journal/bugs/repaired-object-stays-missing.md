# A join never ends after a shared object was repaired

- **Found by:** the simulator, seed 4100121 (`JOIN_COMPLETES`).
- **Symptom:** a joiner had all but one object of its snapshot, and its only donor reported that one as unavailable forever.
- **Cause:** reusable snapshots store an object once. The donor had marked it as missing in the snapshot that it was serving. The repair ended
  when the record was readable again, but nothing cleared that mark.
- **Fix:** when a repair ends, every complete snapshot looks for its missing objects again, and those that are still missing are repaired.
- **Test:** the regression seed, which fails without the fix.
- **Cost:** one pass over the snapshots per finished repair.
