# A removed device could get the key of later writes

- **Found by:** a model that reviewed its own [grants after a departure](departure-before-key-grant.md); shown only by unit tests.
- **Symptom:** A removed device held the key under which a writer that knew of the removal wrote, so a host could have let it read.
- **Cause:** A member that lacks the removal grants every key. A modified host could forward the writer's rotation without the removal.
  And the writer kept an earlier key if it knew of no share for the removed device, although such a grant can be concurrent.
- **Fix:** A rotation names the removals that its author knew, and has no effect without them. Only such a key is used for encryption.
- **Test:** `KeyRingTest#memberGrantsNoLaterKeyToADeviceWhoseRemovalAHostWithholds`, `#writerReplacesAKeyThatWasGrantedConcurrentlyWithARemoval`
- **Cost:** 22 bytes per removal in each rotation, for at most 2,000, and one rotation after the upgrade of a group that has had a removal.
  A device's own departure is not named, because no one has to enforce it against that device.
