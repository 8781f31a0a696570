# A delayed clock reading let an expired invitation admit a device

- **Found by:** the simulator, with seed 5003947.
- **Symptom:** A device with a slow clock admitted a joiner after the expiry.
- **Cause:** Each reading of the hosts' time replaced the previous one, even if it lagged more.
- **Fix:** A reading that lags by up to 5 s is ignored. A greater difference is a corrected host clock.
- **Test:** `FastInviterTest.delayedReadingDoesNotTurnTheFleetTimeBack`
- **Cost:** None.
