# A restored device stayed removed although it had been admitted again

- **Found by:** the simulator, with seed 8002924 on commit 865af5d7 (`TIMELY_CONVERGENCE`).
- **Symptom:** A device was removed, joined again, and was restored to before both. A peer that knew only of the removal
  reported that. The device stayed `REMOVED` and stored no entry, while all others counted it as a member.
- **Cause:** A peer's answer to `ReinstatementProbe` did not distinguish a void removal from a later admission. After a
  void removal by name, a device syncs only to deliver its departure, and this one's grant had already ended.
- **Fix:** [The answer names the later invitation](reinstatement-after-interrupted-rejoin.md). A device that lacks it
  writes no departure, and resumes.
- **Test:** `RemovalNoticeTest.deviceThatWasRestoredToBeforeItsReadmissionResumesAfterAnOutdatedNotice`.
- **Cost:** None beyond that fix.
