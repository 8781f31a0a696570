# A purge lost a late edit of a row that a migration had deleted

- **Found by:** a model-checked fault run on real processes, which lacked four rows of a device that had been cut off.
- **Symptom:** an offline device set `done = 0`. Another ran the migration `DELETE ... WHERE done = 1`, and the admin purged. The row stayed deleted, although such an edit restores it.
- **Cause:** the purge deleted all retained rows, those of a migration too. Nothing proved that no edit was still on its way. The device's release played no part, except that it could not sync.
- **Fix:** a purge deletes them only if no other device is a writer. Otherwise they keep their 30 days.
- **Test:** `PurgeTest#keepsARowOfAMigrationsDeleteForTheEditOfAnAbsentWriter`
