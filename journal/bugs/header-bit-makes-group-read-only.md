# One bit in a file's header left its group read-only

- **Found by:** a model that tested the fixes for damaged files independently.
- **Symptom:** Every write failed, also after a restart, and no rebuild started.
- **Cause:** SQLite opens a file with an unknown write version as read-only, and reports no damage.
- **Fix:** Each open first restores that byte.
- **Test:** `DamagedRecordTest.headerWithAChangedWriteVersionAcceptsWrites`.
- **Cost:** One read per open.
