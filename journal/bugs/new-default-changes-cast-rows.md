# A new default changed an offline member's row if the rebuild used a CAST

- **Found by:** a model that tested the fixes of migrations and upserts independently.
- **Symptom:** With `CAST(is_public AS BOOLEAN)` and a new default of 1, a row that had shown 0 showed 1.
- **Cause:** The rebuild recorded the former default only for equal affinities.
- **Fix:** It also records an integer or Boolean default for every numeric affinity.
- **Test:** `MigratedValueTest#changedDefaultChangesNoRowOfACastColumn`.
- **Cost:** None.
- **Still open:** Other defaults and affinities need the CAST evaluated (`#changedDefaultChangesNoRowOfACastTextColumn`).
