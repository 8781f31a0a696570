# The last admin's ignored resignation took effect later

- **Found by:** `MembershipModelTest`, which compares random histories with a model of what the users did.
- **Symptom:** After the last admins had resigned concurrently, a recovery removed the remaining one and all that it had
  since invited. That admin could never leave. If both demoted themselves and then left, a founder who had left long
  before returned.
- **Cause:** Each resolution chose the ignored resignations anew, from the latest backward, and only among those written
  as an admin.
- **Fix:** A recovery cancels them for good. Later resignations apply again once an earlier one is ignored, and a
  departure counts if its member is an admin.
- **Test:** `SettledOutcomeTest`: the tests with `Resignation` in their names, and
  `earlierDepartureStaysWhenTheLastAdminsDemoteThemselvesAndLeave`.
- **Cost:** More passes of the resolver in such a group.
- **Rejected:** Hosts could cancel at once, but a former admin could provoke that with a resignation that omits its
  invitees.
