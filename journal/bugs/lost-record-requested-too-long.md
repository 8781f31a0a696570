# A corrupt record that no peer held delayed a heal by 12 s

- **Found by:** a review of the promises against the documented exceptions.
- **Symptom:** A write whose only log record was corrupt reached the other member 12.2 s after a heal, at 50 ms of delay.
- **Cause:** The device requested the record five times, although every peer had answered that it lacked it.
- **Fix:** With such answers, a writer's recovery starts after two requests. The same heal takes 6.2 s.
- **Test:** `LateHealTest.writeConvergesAlthoughNoPeerHoldsItsCorruptRecord`.
- **Cost:** A holder of the record that connects 4-10 s later no longer spares the machine a snapshot.
- **Still open:** The delays of several such machines on one path add up.
