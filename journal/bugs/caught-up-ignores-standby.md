# `caught_up` ignored a connected standby

- **Found by:** a model that tested sync independently.
- **Symptom:** A member was caught up without a 3 MB commit that a connected writer was still uploading to the founder.
- **Cause:** Only active sessions counted.
- **Fix:** `StandbyCheck` waits for each acceptable entry that a passive peer has named.
- **Test:** `CaughtUpStatusTest#deviceIsNotCaughtUpWhileAStandbyPeerHasNamedAMissingCommit`, `#stalledStandbyPeerStillDelaysCaughtUp`
- **Cost:** A slow standby delays `caught_up`, also while its connection is stalled.
