# An erasure recorded commits as erased that its checkpoint lacked

- **Found by:** the simulator, seed 43300891 on commit 4aea8ef0.
- **Symptom:** `ERASURE_LOSES_NOTHING` on a joiner whose snapshot item had been corrupt.
- **Cause:** the item that replaces a corrupt one names the sequence of its first branch. The erasure applied that sequence to each branch of the item, and packed the ids of later commits.
  Their records stayed, but the log claimed that the checkpoint held them.
- **Wrong guess:** the inference of hidden ancestors. It had a gap of the same kind, though: a proof about one snapshot extended the coverage of another after its comparison. That comparison is now repeated.
- **Fix:** a snapshot item erases only the first entry of each of its branches.
- **Test:** `ErasedLogTest#erasesOnlyTheTipsOfAReplacedSnapshotItem`
