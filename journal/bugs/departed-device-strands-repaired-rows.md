# A device that had left offline never delivered the rows of a destroyed commit

- **Found by:** the developers, with a directed test.
- **Symptom:** After damage to an unsent commit, the rows of that commit and of later ones stayed on the departed device.
- **Cause:** Only a snapshot can carry such rows, and only a writer builds one.
- **Fix:** If a salvage finds such a loss and no peer has reported the departure, it detaches that record. The device is a writer again, and reattaches
  its departure once a snapshot has replaced the lost item.
- **Test:** `RepairedStatusTest.deviceThatLeftOfflineDeliversTheRowsOfADestroyedCommit`.
- **Cost:** The status is `WRITABLE` until the device reaches a peer.
- **Rejected:** A prototype let the departed device build the snapshot under its last key. No row arrived; the placeholder follows the departure in the log, at which a peer ends the session.
