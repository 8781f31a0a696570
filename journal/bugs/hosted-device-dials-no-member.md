# A device below a host dialed no member

- **Found by:** a model that tested the known limits independently.
- **Symptom:** A desktop that reached no host never converged with a phone behind a NAT, which could have dialed it.
- **Cause:** A device whose host reached all other hosts had no further candidates.
- **Fix:** A device asks its host for the connected members, and dials the others at each address that is not one of its own relays
  (`AbsentMemberSearch`). A member at one of those relays can dial the device itself.
- **Test:** `MemberSearchTest`: `deviceBelowAHostDialsAMemberThatCanDialNobody`, `hostedDeviceFindsEachOfManyAbsentMembersInTime`;
  `LateHealTest.hostedDeviceWithARelayDialsAMemberThatCannotDialIt`.
- **Cost:** None where devices have only shared relays, or all are connected. Otherwise, in the foreground, a datagram every 3 s and a TCP attempt
  every 6 s for each such address of an absent member. That is 1,800 attempts an hour, which exceeds the idle target's spare 700. The host sends 4 bytes per connected member when that list changes.
- **Failed attempts:** The first fix exempted every device with a relay, although the member may not reach that relay. It also dialed
  only eight members per 5 s, which takes up to 25 s with 40 devices. Dialing all once a second sent too many bytes in a heal
  (`TopologyTest`).
- **Still open:** A group of over 64 devices does not search, because each join would send the list to every member.
