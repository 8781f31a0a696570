# Another lost value of the row hid a reverted edit

- **Found by:** a model that tested the fixes of migrations and upserts independently.
- **Symptom:** Two runs of a migration also filled a column with `uuid()`. The only conflict was the lost UUID.
- **Cause:** The merge looked for reverted edits only in rows without other losses.
- **Fix:** One conflict has both.
- **Test:** `MigratedValueTest#revertedEditIsListedWithTheOtherLossesOfItsRow`.
- **Cost:** Such a conflict can also name an [edit that survived](two-conversions-list-surviving-edits.md).
