# A schema history above 8 MiB blocked joins silently

- **Found by:** a model that tested sync independently.
- **Symptom:** After many recreated views, a join stayed parked, and its inviter reported no error.
- **Cause:** A snapshot's header holds every schema change, and has a limit. A failed build was only logged.
- **Fix:** The inviter reports `LIMIT_EXCEEDED`. The join is still blocked: that needs a snapshot format with the
  catalog in chunks.
- **Test:** `LongSchemaHistoryTest`, whose join is expected to fail.
- **Cost:** None.
