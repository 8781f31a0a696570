# An old app version restored the indexes and triggers that a rebuild had dropped

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After version 1 called `ensureSchema`, its unique index or trigger was back on all devices, and deleted
  rows of version 2.
- **Cause:** The catalog did not count those objects as dropped.
- **Fix:** `SchemaHistory` records their names. The replicated objects are the same as before.
- **Test:** `AppVersionTest#objectThatARebuildDroppedStaysOnTheOldVersion`.
- **Cost:** If only `ensureSchema` creates such an index again, it exists only on the devices that declare it.
