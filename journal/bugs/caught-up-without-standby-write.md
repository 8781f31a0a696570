# `caught_up` ignored a standby's later write

- **Found by:** a model that reviewed an [earlier fix](caught-up-ignores-standby.md).
- **Symptom:** A wait for `caught_up` returned while a connected writer was still uploading a commit to the founder.
- **Cause:** A passive peer named its entries only at the start of its session.
- **Fix:** Each exchange also asks the standby writers for their tips. They report a backlog of over 64 KiB unasked.
- **Test:** `StatusClaimTest#caughtUpDeviceHasAStandbyPeersLaterWrite`,
  `CaughtUpStatusTest#exchangeWaitsForAStandbyPeersSmallWrite`, `#standbyPeersBacklogDelaysCaughtUpUntilItDisconnects`
- **Cost:** Two small messages per standby and wait. A standby that has just vanished delays the wait until its session ends.
- **Alternatives:** A report after every commit costs a message to every member per write.
