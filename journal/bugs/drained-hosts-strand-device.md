# A device whose three hosts were drained was stranded

- **Found by:** a model that reproduced earlier suspicions on real processes.
- **Symptom:** A phone that was offline during three drains never found its group.
- **Cause:** It dialed only the hosts in its log.
- **Fix:** After 5 s without a path to a host, `AddressHints` dials the next three hosts of the stored list. They get no
  membership proof, so one that lacks the group does not store it.
- **Test:** `MemberSearchTest.deviceFindsTheSuccessorsOfItsDrainedHosts`.
- **Cost:** Three low-priority dials while no host answers.
