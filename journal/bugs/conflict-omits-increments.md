# A conflict listed -3 for a lost value of 9

- **Found by:** a model that tested the clients independently.
- **Symptom:** That happened to an old app version, after a newer one had made the column a counter and added 12.
- **Cause:** An update stores its value minus the row's increments, and the conflict had that stored number.
- **Fix:** The conflict has the value that the device showed before the loss, also after a DROP TABLE.
- **Test:** `ConflictValueTest.assignedValueOfACounterIncludesItsIncrements`.
- **Cost:** The value includes increments that arrived after the update. For a restored device, which no longer holds them,
  the commit states their sum, and the device that seals the lost value adds it.
