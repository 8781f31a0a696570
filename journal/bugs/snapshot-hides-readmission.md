# A snapshot delivered a peer's removal without its readmission

- **Found by:** simulator seed 2058015 on commit 8f49daf2; a model that reviewed the old failures diagnosed it.
- **Symptom:** A device's clone removed a member and invited it again. The original then never synced with that member.
- **Cause:** The member sent the snapshot of its rejoin, whose control records end with its removal. The original closed the
  session before the admission arrived, and dials no former member. [The earlier fix](readmitted-peer-never-redialed.md)
  covered only batches.
- **Fix:** The same rule applies to a snapshot's control records: the session stays open until the peer's log has arrived.
- **Test:** `StalledGroupTest#sessionOutlastsThePeersRemovalInTheSnapshotOfItsRejoin`. Two scenarios without a clone did not fail.
- **Cost:** None.
