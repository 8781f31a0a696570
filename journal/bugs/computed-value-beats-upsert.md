# A rebuild's computed value overwrote a concurrent upsert

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** Two devices had upserted one row. The rebuild's `coalesce(dinner, '')` replaced the other's dinner.
- **Cause:** The value was ordered after the wall time of the row's insert-if-absent, which itself is ordered first.
- **Fix:** It exceeds only the versions that would hide it.
- **Test:** `MigratedValueTest#computedValueLosesToAnEditOfARowThatBothDevicesUpserted`.
- **Cost:** None.
- **Still open:** The value hides that of a concurrent INSERT OR IGNORE, whose author gets a conflict
  (`#valueComputedFromASeedLosesToAnInsertIfAbsent`). Storing it in a new seed would let any earlier seed undo the conversion silently.
