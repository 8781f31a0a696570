# The same deduplicating rebuild on two devices deleted every duplicate

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** Two devices with equal rows copied them with OR IGNORE or GROUP BY. After the sync, no row of the
  duplicates remained.
- **Cause:** SQLite scans a table with a non-integer key in arrival order. Each device kept its own row and deleted the
  other.
- **Fix:** A copy reads its source in key order. With different sets of rows, the lowest or highest key of all still
  survives.
- **Test:** `RebuildRecognitionTest#sameDeduplicationOnTwoDevicesKeepsOneRow`.
- **Cost:** The copy reads through the index of the key.
