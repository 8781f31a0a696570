# A sole link between two partitions of hosts was found only by sampling

- **Found by:** a model that reproduced earlier suspicions on real processes.
- **Symptom:** With 12 of 14 devices offline, a heal took 100 s or more.
- **Cause:** A device below a host dialed two members per 30 s.
- **Fix:** Below a host without a majority, a device that has found no other path for 3 s dials all members, if they are at
  most 48. Of those that meet, only the one with the smallest id goes on.
- **Test:** `MemberSearchTest.soleLinkBetweenTwoPartitionsOfHostsIsFoundAmongManyOfflineMembers`.
- **Cost:** Low-priority dials during such a partition.
