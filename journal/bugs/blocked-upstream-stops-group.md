# An open transaction on the founder stopped sync between all members

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** While the founder's app held a JDBC write transaction, no write crossed between two other members.
- **Cause:** As for [a hung disk](hung-host-disk-stops-group.md): the founder answered pings, and stayed the upstream.
- **Fix:** The same watchdog. The session with the blocked peer keeps its route, so that data still flows between two long
  transactions.
- **Test:** `BlockedPeerTest.membersLeaveAFounderWithAnOpenTransactionAndReturn`.
- **Cost:** A transaction of over 2 s on an upstream makes its members choose another one, and return afterward.
