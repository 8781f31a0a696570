# An unreachable sole host counted as retired

- **Found by:** a model that tested the operator's procedures independently, as a lead.
- **Symptom:** After `fleet replace` in a fleet of one host, `fleet status` exited with 0 while the old host was
  unreachable and the new one empty.
- **Cause:** Every unreachable former host counted as retired, although only a fleet of several hosts has other copies.
- **Fix:** Such a host is pending until `fleet status` has seen it drained, which it records in the fleet directory.
- **Test:** `HostListAdoptionTest`.
- **Cost:** If that host is gone for good, or was turned off before this release, the operator creates the record by
  hand.
