# A device that had left offline could not repair its file

- **Found by:** a model that tested sync independently.
- **Symptom:** After one changed bit in the WAL, the group was unreadable, and its intact unsent writes never arrived.
- **Cause:** The rebuild took a device without a role for one whose log had lost its admission.
- **Fix:** It looks for the admission itself.
- **Test:** `RepairedStatusTest.deviceThatLeftOfflineDeliversItsWritesAfterARepair`.
- **Cost:** None.
