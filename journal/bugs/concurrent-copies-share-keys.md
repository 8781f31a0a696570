# Two members' INSERT ... SELECT into a new table got equal keys

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** Two offline members each created a table and filled it from a template, without its key. One's rows
  replaced the other's.
- **Cause:** The statement copied the source's key, in case a DROP made it a rebuild.
- **Fix:** The rows get new keys. Only a rebuild [runs the copy again](rebuild-stores-temporary-keys.md) with the source's.
- **Test:** `RebuildRecognitionTest#concurrentCopiesGetDistinctKeys` and `#copyOfACopyKeepsOmittedKeys`.
- **Cost:** A rebuild that omits the key and returns it to the app before the DROP is refused; it must copy the key.
- **Rejected:** Assigning new keys at the commit would invalidate those that the transaction has returned or stored.
