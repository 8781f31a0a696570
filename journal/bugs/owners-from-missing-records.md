# A host took a group's owners from records that it lacked

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** For a group that was hosted after its founding, a refilling host accepted a removed member's write. A
  drained host kept such a group, and redirected joiners to nobody.
- **Cause:** With only the founding record, the membership names no host. The catch-up then had no source, and the
  handover no target.
- **Fix:** A host syncs with, and redirects to, the owners by its list as well as the hosts in the records. A drained
  host erases a log that never names it.
- **Test:** `LaterHostingTest`.
- **Cost:** None measured.
