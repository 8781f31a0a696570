# An equal concurrent value hid a conflict

- **Found by:** a model that tested SQL independently.
- **Symptom:** Alice and Bob set `done = 1`, and Bob undid it before they synced. Alice's write was gone without a
  conflict.
- **Cause:** The merge forgot a version that an equal value replaced.
- **Fix:** `EqualWrites` keeps such versions on each device and in snapshots. A local change names them as overwritten,
  and any other change of the value makes them lost.
- **Test:** `LostValueTest.valueThatAnEqualOneReplacedIsListedWhenThatIsUndone` and
  `changeAfterEqualValuesHaveMergedIsNoConflict`, `LostValuePropertyTest`.
- **Cost:** About 70 bytes per such row until its next change, also in snapshots, and one lookup per written row
  of a table that has any.
- **Alternatives:** If only the author kept its versions, no later write could name them, and each would be a false conflict. At first, the upgrade of a file of version 3 omitted the new
  table; `LostValueTest.fileOfFormatVersion3GetsTheTableOfEqualWrites` covers that.
