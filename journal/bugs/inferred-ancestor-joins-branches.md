# An inferred ancestor joined two branches of a cloned key

- **Found by:** the simulator, seed 43301069 on commit 4aea8ef0, as an objection to a valid checkpoint.
- **Cause:** a device links an old tip to a snapshot's later tip if the snapshot has all of its changes. Here the old tip was a notice, which has none, and the snapshot held its
  ancestors under another tip. The link made them ancestors of the other branch. Each checkpoint and each peer with only that branch then seemed to hold them, so they could be withheld or erased.
- **Fix:** no link is made if the snapshot covers an ancestor of the old tip that is not known to precede the later one.
- **Test:** `CompactionTest#infersNoAncestryBetweenTwoBranchesThatACheckpointContains`
