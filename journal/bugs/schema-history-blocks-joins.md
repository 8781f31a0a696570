# A schema history above 8 MiB blocked joins

- **Found by:** a model that tested sync independently.
- **Symptom:** After many recreated views, a join stayed parked, and its inviter reported no error.
- **Cause:** The body of a snapshot's header held every schema change, and has a limit. A failed build was only logged.
- **Fix:** Snapshot version 4 moves a catalog that does not fit into separate frames. A failed build reports
  `LIMIT_EXCEEDED`.
- **Test:** `LongSchemaHistoryTest`
- **Cost:** A new version, only for such groups. The compressed history is limited to 32 MiB, like any chunk.
- **Alternatives:** Omitting superseded definitions is unsafe, because a demotion can void a drop.
