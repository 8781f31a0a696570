# A restored device gets no conflict for a discarded increment

- **Found by:** a model that reviewed an exemption of `LostValuePropertyTest`. It was reproduced only in unit tests.
- **Symptom:** A device increments a counter after its backup, and another deletes the row concurrently. The restored device
  catches up from a snapshot and lists no conflict. The same device lists it if it is not restored.
- **Cause:** A snapshot merge takes the lost values from the device's own tables, and the backup lacks the increment.
- **Fix:** None was attempted. A snapshot that held the value would reveal deleted values to later members. A peer could send
  the commit instead, but only while it still has it.
- **Test:** `OpenLimitTest.restoredDeviceListsALaterIncrementThatASnapshotDiscarded`, an expected failure.
