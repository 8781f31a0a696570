# A new IP address was never published

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** Two directly connected devices changed their addresses 10 s apart, and never synced again.
- **Cause:** `MemberMaintenance` wrote the address record once per start.
- **Fix:** It writes one whenever the process's own list changes. It does not compare with the log, so clones do not
  overwrite each other without end. A reported network change starts a pass of every group, and a pass reads the interfaces
  again if that was last done over 2 s ago, which covers unreported changes.
- **Test:** `AddressChangeTest.membersThatMoveInTurnStayConnected`.
- **Cost:** One control record per group and address change, on devices that listen on a wildcard.
