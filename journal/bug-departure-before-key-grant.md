# An author's departure ends its sessions before a new member has its key

- **Found by:** the simulator's `DEVICE_LOSS` check, with seed 8001796 on commit 865af5d7.
- **Symptom:** A device wrote offline and left. The only other member that it knew left too, after it had admitted a
  third device without a host. The remaining member stored the writes, but reported `KEY_UNAVAILABLE`.
- **Cause:** The writes use a new key, which only the two departed devices have. `DepartureDelay` sends the departure
  once the author has caught up with the host, which did not know the new member yet. The host then ends the session,
  and so receives no later key grant.
- **Fix:** None; the bug is open, and no fix was attempted. Peers would have to accept key grants from a device whose
  departure they have stored, which changes who may open a session.
- **Test:** `OfflineDepartureKeyTest`, marked `@ExpectedToFail`.
