# A removed member's write was lost with its host

- **Found by:** a model that reproduced the known issues on real processes; the simulator's seed 903530 showed the
  second case.
- **Symptom:** If an admin removed a writer and moved the group, or the operator replaced the only host with that
  writer's last commit, no member received it.
- **Cause:** Only present hosts and writers could vouch for a removed author's commit.
- **Fix:** Former hosts vouch too. Since nobody pushes removals to them, their catch-up expires after 5 s, so they sync
  with the present hosts before they answer a device.
- **Test:** `StatusClaimTest`, `StaleHostTest` and `FleetChangeDeliveryTest`.
- **Cost:** A modified host can pass on a removed member's writes after its replacement too. A redirect takes a round
  trip between hosts longer, or 4 s if the present hosts are unreachable.
- **Alternatives:** No receiver can verify when a former host stored a commit: its author may fork its chain, and a
  modified host signs no end of its term.
