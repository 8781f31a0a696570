# A founder that is restored to before its hosts never syncs

- **Found by:** a model that tested the known limits independently.
- **Symptom:** The founder does not regain its replicated writes, and its new ones reach nobody. Neither side reports an error.
- **Cause:** The backup names no host or member, hosts dial no devices, and a hosted member with a relay dials no member.
- **Fix:** None; the bug is open. Adding the fleet to the group again on the founder resumes sync.
- **Test:** `MemberSearchTest#founderRestoredToBeforeItsHostsAndMembersConverges`, which is expected to fail.
- **Cost:** None.
