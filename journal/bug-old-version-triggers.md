# An old app version's dropped trigger failed its writes

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** After a migration dropped a trigger and the table that it wrote, writes of the old version failed with
  "no such table".
- **Cause:** A declared trigger stays on its device, but a dropped table does not.
- **Fix:** Such a trigger does not run.
- **Test:** `AppVersionTest#triggerThatWasDroppedWithItsTargetBlocksNoOldVersion`.
- **Cost:** Its other statements do not run either, as on newer versions.
- **Unchanged:** An old version runs its own trigger beside a replacement with another name
  (`#oldVersionRunsItsOwnTriggersAndTheUndeclaredOnes`). The manual promises both: a dropped one "exists on this
  device", and a new one "runs in other members' writes". Only the name tells a replacement from an unrelated trigger.
