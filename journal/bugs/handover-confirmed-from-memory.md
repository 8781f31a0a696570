# A host with a full disk confirmed a handover from memory

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** After `fleet replace` to a host with too little space, the old host erased every group and `fleet status`
  exited with 0. The new host had no group after a restart.
- **Cause:** Imports bypass the write-ahead log, and their groups were unlocked after a failed flush.
- **Fix:** The flush is repeated each second until it succeeds. Until then its groups stay locked and pending, and the
  host reports no verified digest of them.
- **Test:** `SettlementTest`.
- **Cost:** Streams of these groups wait on that host while its disk is full.
