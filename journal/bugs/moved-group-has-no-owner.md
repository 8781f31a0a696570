# A moved group had no owner in its old fleet

- **Found by:** a model that tested the operator's procedures independently.
- **Symptom:** Once the old fleet's disks had been replaced, a returning member uploaded the group there, and the group
  split. After any move, `fleet status` stayed at 75 during a replacement.
- **Cause:** Repair and handover considered only the group's present hosts, which belong to the other fleet.
- **Fix:** The old fleet keeps recording its host lists in the group's log, and repairs and hands the group over among
  those owners.
- **Test:** `FleetChangeDeliveryTest`.
- **Cost:** The old fleet keeps three copies of a moved group, and its new hosts become former hosts of that group.
