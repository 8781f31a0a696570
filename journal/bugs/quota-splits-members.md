# Past the quota, members diverged and reported that they were synced

- **Found by:** a model that tested the known issues independently.
- **Symptom:** A member lacked a row for good, although it could dial its author.
- **Cause:** A device with a healthy host dialed nobody, even when that host refused its commits.
- **Fix:** It then dials the members, and activates those sessions.
- **Test:** `StatusClaimTest#membersConvergePastTheQuota`
- **Cost:** Connections between the members while the quota is full.
- **Alternatives:** Treating the host as insufficient also dialed the other hosts, which exceeded the traffic limit of
  `QuotaTest`.
