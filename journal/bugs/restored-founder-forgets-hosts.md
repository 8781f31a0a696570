# A founder that was restored to before its hosts never synced

- **Found by:** a model that tested the known limits independently.
- **Symptom:** The founder did not regain its replicated writes, and its new ones reached nobody. Neither side reported an error.
  A member that had been offline since then fared the same.
- **Cause:** The backup names no host or member, hosts dial no devices, and a hosted member with a relay dialed no member.
- **Fix:** A hosted device dials each absent member that joined before both itself and the first fleet (`HostlessDevices`).
- **Test:** `MemberSearchTest`: `founderRestoredToBeforeItsHostsAndMembersConverges`, `memberFromBeforeTheHostsIsFoundAtTheSharedRelay`.
- **Cost:** None in a group that was founded with hosts. In any other, such a member is dialed while it is absent: in the
  foreground, every 3 s at each address.
- **Alternative:** A listing at the relay would cost the members no packet, but needs a founder that uses their relay.
