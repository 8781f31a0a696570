# Expiry with one wrong clock

## Problem

The inviter's clock set the expiry, and the first donor's clock judged it for good. A first host that was 8 days fast
rejected every join. An inviter that was an hour slow issued 15-minute invitations that had already expired. A slow host
admitted joiners after the expiry. 7 of the 12 cases of `InvitationExpiryTest` failed.

## Decision

1. Hosts report their clocks in their polls, and judge by the median if a majority is within 5 s of it.
2. A joiner accepts an expiry from a majority of the hosts, else from the inviter, or once every candidate has
   reported it. That covers a wrong host which has no median. Until then its error names the donor's offset.
3. An inviter that is at least 10 s behind the fleet appends a clock correction for each invitation that the hosts have
   yet to store. It learns the time from a host's first message, before it sends its log, so both records travel together.

| Option for the slow inviter | Result |
| --- | --- |
| Hosts count the lifetime from the record's arrival | Not built: an inviter that was offline for a day would revive its invitations. |
| Hosts measure the inviter's offset | Not built: a delayed message looks like a slow clock, and extends the lifetime. |
| The inviter stamps the fleet's time | Not built: a founder usually invites before any host has answered. |
| A correction record | Chosen. The inviter adds monotonic time to a host's reading, so a delay or a suspension only makes the correction smaller. |

The correction also moves the creation time. Otherwise hosts whose disks are younger than the clock's error would
conclude that they had lost the count of a limited invitation.

## What failed

- The time and the remaining quota in every `SessionState` raised an empty reconnect to 1,041 bytes, and the time once per
  session to 1,020, against a limit of 1,000. A host whose clock is right now sends nothing beyond `wall_millis`.
- The first version scanned the stored control records, and so missed an invitation in the same commit.
- The simulator found two more faults. A host with a wrong clock admitted up to one link delay late, because its readings
  lag; it now errs by 5 s towards refusing. And an invitation that named one of three present hosts never reached a
  majority, so a refusal now follows the list of hosts.
- A drained host got no clock readings, so it forwarded a slow inviter's invitation ahead of the correction (seed 518118). Every
  caller now gets the time. The last readings of replaced hosts stayed in the median for good (seed 603274).

## What remains

A fast inviter's invitation [counts from its delivery](bugs/fast-inviter-outlives-expiry.md). A sole host has nobody to outvote it. A host that has just started knows no
time yet, so a join can meet the invitation before its correction.
If a majority of the hosts is fast, or was until their latest polls, an inviter extends its invitation by their error.
