# The only link between two parts of a large group took minutes to find

- **Found by:** the simulator.
- **Symptom:** In an idle group of 10 or more devices, two members with different upstreams met only by chance. An idle device
  also ignored for 45 s a member that could not dial it.
- **Cause:** Only a root and one assigned member dialed an absent member, and an idle device with a relay left the search to others.
  Both rules assume that reachability is symmetric and transitive, which holds only at a shared relay.
- **Fix:** Every device also dials each member outside its tree at all other addresses, every 3 s (`AbsentMemberSearch`).
- **Test:** `MemberSearchTest.soleLinkBetweenTwoIdleTreesIsFoundInTime`,
  `LateHealTest.idleDeviceThatLostTheFounderDialsAMemberThatCannotDialIt`.
- **Cost:** [As below a host](hosted-device-dials-no-member.md): none where devices have only shared relays.
- **Still open:** A group of over 64 devices does not track its trees, and only samples.
