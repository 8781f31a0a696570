# Fetching objects

## Problem

A commit, and a snapshot chunk with a large row, were single messages on one peer's ordered stream. A 4 MB commit never
crossed a link that was reset every 12 s, and a join that made no progress *in whole messages* abandoned a healthy donor.
Snapshots in the log, snapshots for hosts and the repair of corrupt records each had a transfer of their own.

## Options

| Option | Assessment |
| --- | --- |
| Cut large messages into parts on the wire only | No new stored format. But a part cannot be verified by itself, so it must come from one peer, and every machine still holds about four copies of a 28 MB entry while it stores or forwards it. Not built. |
| One store of objects by hash, with reference counts | Equal chunks would be stored once. But a writer could name another commit's hashes, so every deletion would depend on a count that a damaged disk can falsify, and version 1's chunks would need a migration. Not built. |
| **Objects in the records of their owner, verified by the owner's signed hashes** | Chosen. A request is a bitmap, a deletion needs no count, and old snapshots are sets of larger objects. |

The log must stay causally closed, so later entries wait for a commit's parts. The old sender stopped its log until it had sent
the last chunk. That cannot work if another peer supplies them, and waiting for a confirmation would cost a round trip per large commit.
Now the sender goes on for up to 4 MiB, and the *receiver* holds those messages back.

## What failed

- **Pushing every commit at once.** A returning host had two sessions with each of two hosts. All four pushed a 4 MB commit, and each
  stream had queued 1.2 MB before the cancellation arrived. At 2 Mbit/s per link, the commit had not arrived after 13 s. Now an item
  of over 1 MiB waits one round trip for the request, and a stream queues 256 KB until its path is measured. The two links then share the
  commit, and deliver it within 13 s and 1.2 times its bytes; one alone needs 16 s.
- **Holding back all messages in order.** The pushed parts of a second commit waited behind that commit's own offer, for ever. The
  directed tests passed; 19 of about 5,400 simulator seeds with `LARGE_COMMITS` did not converge.
- **Keeping an interrupted commit until it is offered again.** If a snapshot covers it first, it never is, and its parts stayed on
  disk. Such a snapshot now deletes them. A download that is running at that moment stays until the next snapshot enters the log.

## A backlog of split commits

The [SQL benchmark](sql-benchmark.md#after-the-row-checksums) applied 70,000 remote inserts per second instead of 115,000. Hashes, copies and
reading the parts back were suspected, but are small in the profile. A trace of the messages showed that each commit of 1.25 MB was
requested, transferred, stored, merged and stored again before the next was requested.

| Option | Result |
| --- | --- |
| A higher limit for pushes | Brings back the duplicates above. Not built. |
| Start the downloads of all held offers | Stores parts before the author's role and the quota are checked. Not built. |
| **Prefetch 64 parts into the held messages, from a peer that delivered all of the previous commit** | At a round trip of 1 s, seven commits of 1.1 MB take 4.9 s instead of 10.1. |
| **Store the parts before the merge only for a session's first split commit** | A backlog of 20 commits takes fewer than 5 store commits instead of 21. A failed merge ends the session, so its next attempt comes first. |

Together they restored 100,000 to 108,000 inserts per second.

## A donor that fails

The joiner used to wait 4 s. Telling a dead donor from a pausing one takes a round trip, and so does reaching another, so both now
happen at once: after 200 ms without a packet, the joiner sends its request to the next donor, and withdraws it if the first continues.
After such a false alarm it allows two round trips of silence, which covers TCP's slow start. A connection without a request was not
built, because it would validate the address but not measure the path, which costs a third round trip.

## A full disk

A device reloaded its group every second, and each time received a flow-control window again. Exponential backoff would delay the
recovery, and never stop. `SpaceProbe` instead suspends the sync until the disk accepts as many filler bytes as the download needs.
Meanwhile the device sends none of its own earlier writes either. Below 64 KiB it therefore keeps syncing.
