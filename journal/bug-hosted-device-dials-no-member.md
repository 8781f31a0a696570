# A device below a host dialed no member

- **Found by:** a model that tested the known limits independently.
- **Symptom:** A desktop that reached no host never converged with a phone behind a NAT, which could have dialed it.
- **Cause:** A device whose host reached all other hosts had no further candidates.
- **Fix:** A device asks its host for the connected members, and dials the others at each address that is not one of its own relays
  (`AbsentMemberSearch`). A member at one of those relays can dial the device itself.
- **Test:** `MemberSearchTest`: `deviceBelowAHostDialsAMemberThatCanDialNobody`, `hostedDeviceFindsEachOfManyAbsentMembersInTime`;
  `LateHealTest.hostedDeviceWithARelayDialsAMemberThatCannotDialIt`.
- **Cost:** None where devices have only shared relays, or all are connected. Otherwise, in the foreground, one probe a second for each
  such address of an absent member, so 3,600 an hour beyond the idle target of 6,000; over 14 members share that rate. A slower probe
  would not help much: the 10-second limit needs over 360 an hour. The host sends 4 bytes per connected member when that list changes.
- **Failed attempts:** The first fix exempted every device with a relay, although the member may not reach that relay. It also dialed
  only eight members per 5 s, which took up to 25 s with 40 devices.
- **Still open:** A group of over 64 devices does not search, because each join would send the list to every member.
