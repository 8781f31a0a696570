# An author's departure ended its sessions before a new member had its key

- **Found by:** the simulator's `DEVICE_LOSS` check, with seeds 8001796 and 8003170.
- **Symptom:** A device wrote offline and left. The only other member that it knew left too, after it had admitted a
  third device without a host. The remaining member stored the writes, but reported `KEY_UNAVAILABLE`.
- **Cause:** The writes use a new key, which only the two departed devices have. The host did not know the new member
  when it stored the author's departure and ended the session.
- **Fix:** A device that has left offers its keys in each `ReinstatementProbe`. A peer's `KeyCollector` requests the shares
  that members lack, with the signed records that justify them, and stores a grant of exactly such shares.
- **Test:** `OfflineDepartureKeyTest`; `KeyHandoverTest` for modified peers.
- **Cost:** A device that has left can see later membership records while a member lacks one of its keys.
- **Alternatives:** A list of recipients without records would let a host name itself. A full session would reveal commits,
  and accept the late invitations of a former admin. A removed device is not asked: it may be stolen, and must not receive
  a key that is concurrent with its removal.
