# A hung disk on one of three hosts stopped the group

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** With fsync blocked on the best-ranked host, no write reached another member, which reported `caught_up`.
- **Cause:** The network threads kept answering pings, so every device kept that host as its only peer.
- **Fix:** `ExecutorWatchdog` runs on the network threads. When a group has tasks but completes none for 2 s, it sends
  `blocked` on all streams of the group. A peer does not rely on such a session, so it dials and activates others.
- **Test:** `BlockedPeerTest.devicesLeaveAHostWhoseDiskHangs`.
- **Cost:** A new optional field in `SyncMessage`, which earlier versions ignore. No idle traffic.
- **Rejected:** A timeout on confirmations moves only the author: an idle receiver waits for nothing, and would stay on the
  hung host. Closing the streams would restart every transfer whose merge takes over 2 s.
