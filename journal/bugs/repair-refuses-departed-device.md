# A device that had left offline could not repair its file

- **Found by:** a model that tested sync independently.
- **Symptom:** After one changed bit in the WAL, the group was unreadable, and its intact unsent writes never arrived.
- **Cause:** The rebuild took a device without a role for one whose log had lost its admission. After a gap in the
  log, it also moved the departure ahead of those writes, and a peer ends the session there.
- **Fix:** It looks for the admission itself, and keeps such a device's commits in their order.
- **Test:** `RepairedStatusTest`.
- **Cost:** None.
