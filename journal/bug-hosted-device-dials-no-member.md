# A device below a host dialed no member

- **Found by:** a model that tested the known limits independently.
- **Symptom:** A desktop that reached no host never converged with a phone behind a NAT, which could have dialed it.
- **Cause:** A device whose host reached all other hosts had no further candidates.
- **Fix:** A device without a relayed address asks its host for the connected members, and dials the others that have an
  address (`AbsentMemberSearch`). A device with a relay can be dialed, and needs no search.
- **Test:** `MemberSearchTest.deviceBelowAHostDialsAMemberThatCanDialNobody`.
- **Cost:** From 3 s after its start, such a device keeps dialing up to eight offline members, and gets 4 bytes per
  connected member when that list changes.
- **Still open:** More than eight absent members take turns of 5 s, and a group of over 64 devices does not search.
