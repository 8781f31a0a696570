# A demoted admin's purge emptied a table whose drop was void

- **Found by:** a directed test on real processes, before compaction was enabled.
- **Symptom:** an admin that had not heard of its demotion dropped a table and purged. The table returned without rows, on every device.
- **Cause:** a purge deleted the retained rows of each dropped table, and no demotion voids a deletion of rows.
- **Fix:** only a purge of the most senior admin does that.
- **Test:** `MemberManagementTest.purgeOfADemotedAdminLeavesTheRowsOfItsVoidDrop`.
