# The CLI ignored unreadable groups

- **Found by:** a model that tested the clients independently.
- **Symptom:** `status` printed "No groups.", and without `--group` a write went to the only other group.
- **Cause:** `DeviceSession` did not read `unreadable_group_ids`.
- **Fix:** Such a group counts in the selection, and the commands report its error.
- **Test:** `UserCommandsTest#unreadableGroupIsReportedAndIsNotReplacedByAnother`.
- **Cost:** `status` fails while a group is unreadable.
