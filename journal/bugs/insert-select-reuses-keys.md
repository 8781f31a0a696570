# Two INSERT ... SELECT statements assigned the same keys

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Filling a new table twice from one source, without its key, lost half of the rows or failed.
- **Cause:** Each statement was rewritten to copy the source's key, in case a DROP TABLE made it a rebuild.
- **Fix:** Each row gets a new key, and [a rebuild restores](concurrent-copies-share-keys.md) the source's for
  its first copy. The column mappings of several
  parts are merged.
- **Test:** `RebuildRecognitionTest#secondCopyOfARowGetsANewKey` and `#copyInTwoPartsKeepsOmittedKeys`.
- **Cost:** None.
- **Rejected:** Keeping keys only for an empty target breaks a copy in two parts.
