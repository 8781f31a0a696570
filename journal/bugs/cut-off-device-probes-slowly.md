# A cut-off device needed over a minute to find its only reachable peer

- **Found by:** a review of the promises against the documented exceptions.
- **Symptom:** If its relays and likely upstreams stayed unreachable, each further address added 2 s to a heal.
- **Cause:** All those addresses shared one probe every 2 s.
- **Fix:** Each distinct address gets one every 4 s, up to 128 addresses.
- **Test:** `LateHealTest.isolatedDeviceFindsItsOnlyReachablePeer`.
- **Cost:** None with three hosts and shared relays. Each further address adds 15 attempts a minute while the device is cut off,
  so a group with many direct addresses exceeds the target of 300.
