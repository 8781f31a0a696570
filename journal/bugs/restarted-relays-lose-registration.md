# An idle device could not be dialed for 20 s after its relays restarted

- **Found by:** a review of the promises against the documented exceptions.
- **Symptom:** With several relays, a dial succeeded up to 20 s after all had restarted.
- **Cause:** Each registration relied on the others, and sent a keepalive only every 20 s.
- **Fix:** The first working registration sends one every 5 s, like a single one. Its loss makes the others check at once.
- **Test:** `RelayFaultTest`: `idleMachineIsReachableInTimeAfterAllOfItsRelaysRestart`, `lossOfTheFirstRegistrationRenewsTheOthers`.
- **Cost:** With two relays at 50 ms, 900 keepalives an hour instead of 360, each with an answer. On `worst`, that is by calculation
  730 more packets, which uses up the idle target of 6,000. Background mode is unchanged.
