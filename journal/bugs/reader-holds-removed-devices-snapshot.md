# A removed device's snapshot kept a writer's rows behind a reader

- **Found by:** a model that tested the core independently.
- **Symptom:** The founder reached a writer only through a reader that had joined from the snapshot of a device that was since removed.
  The founder showed none of that writer's rows.
- **Cause:** The founder refused the snapshot. The reader kept it, because the writer held its commits, but receipts covered no snapshots.
- **Fix:** A writer signs whether it stores that very snapshot. If so, the reader delivers it. If not, the reader discards it, and gets the
  commits from the writer.
- **Test:** `StorageReceiptTest#readerWithARemovedDevicesSnapshotDeliversAWritersRows`
- **Cost:** The reader may download the group again.
- **Alternatives:** A receipt for the snapshot's tips would let a modified reader pass on any rows that the removed device signs.
