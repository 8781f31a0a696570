# A new unique index made an old app version's inserts delete each other

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Version 2 added a column with a default, and a unique index over it. Three inserts of version 1 left one
  row, or failed.
- **Cause:** Only table constraints exempted a column that the app does not declare.
- **Fix:** `UniqueKey.listEnforcedKeys` exempts the rows that have the default in all undeclared columns of an
  undeclared index. They are listed as `DUPLICATE`.
- **Test:** `AppVersionTest#uniqueIndexAcceptsTheDefaultOfAnUnknownColumn`.
- **Cost:** None.
- **Rejected:** Ignoring every undeclared index would disable those that an app creates by a statement.
