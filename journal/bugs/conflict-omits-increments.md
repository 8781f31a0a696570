# A conflict listed -3 for a lost value of 9

- **Found by:** a model that tested the clients independently.
- **Symptom:** That happened to an old app version, after a newer one had made the column a counter and added 12.
- **Cause:** An update stores its value minus the row's increments, and the conflict had that stored number.
- **Fix:** The conflict has the value that the device showed before the loss, also after a DROP TABLE.
- **Test:** `ConflictValueTest.assignedValueOfACounterIncludesItsIncrements`.
- **Cost:** The value includes increments that arrived after the update. A restored device that gets its lost update
  back from a peer no longer holds the increments, and still lists the stored number.
  That bug is open, with a marked test in the same class. A fix needs the written value in the commit.
