# An old app version's dropped trigger failed its writes, or ran beside its replacement

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** After a migration dropped a trigger and the table that it wrote, writes of the old version failed with
  "no such table". After one that replaced a trigger under another name, the old version awarded points twice.
- **Cause:** A declared trigger stays on its device, but a dropped table does not. Every trigger of the group ran there
  too.
- **Fix:** A trigger whose table is gone does not run. Otherwise a declared, dropped trigger runs in place of the newer,
  undeclared ones with its table and event that write one of its target tables.
- **Test:** `AppVersionTest#triggerThatWasDroppedWithItsTargetBlocksNoOldVersion` and
  `#oldVersionRunsItsTriggerInPlaceOfTheReplacement`.
- **Cost:** An unrelated trigger of that form is skipped too, as it is while the old version is offline. A replacement
  on another table or event needs the old name.
