# Hosted devices do not search for members at their own relay (open)

- **Found by:** simulator seeds 2056381 and 2060004 on commit 8f49daf2; a model that reviewed the old failures reduced them.
- **Symptom:** A relayed member that reaches no host, and only members that joined in its absence, had not synced after 15 min.
  With partitioned hosts, the only link between the two sides was found after up to 97 s. Both cases meet 10 s with direct addresses.
- **Cause:** `AbsentMemberSearch` assumes that a member at the same relay dials this device. That member may not know this
  device, or may have a host of its own.
- **Fix:** None was attempted. Without that assumption, every hosted device would dial every offline member through the relay.
- **Tests:** `StalledGroupTest#relayedMemberThatReachesNoHostIsDialedByALaterMember` and
  `#soleRelayedLinkBetweenMembersOfPartitionedHostsIsFound`, both expected to fail.
