# Repairing missed entries without sessions

## Problem

On six separate hosts at 7% of a region's load, a zone was cut off for 30 s. After the heal each host had 2,200 groups to repair, loaded 200 engines a second, and did not recover in the remaining 270 s.
A digest says only that two copies differ. So the lagging owner asked both others for a session, and both asked it for one: up to four sessions and three engines for a commit or two.

## Decision

The digest is the XOR of the tips, so undoing a log's last entries gives the digests that it has had. A source that finds the caller's among them knows which entries the caller lacks. An owner that finds
the announced digest in its own log is ahead, and ends its task without a call.

| Question | Options | Choice |
| --- | --- | --- |
| How the source learns the gap | The caller's tips; a cursor per pair and group; the digest | The digest. Tips cost the caller a load and up to 80 KB, and a cursor a write per commit. |
| What proves the result | The digest; the frontier's SHA-256 | The hash, as in every append. The digest only selects the entries. Being ahead rests on the digest, like the equality of two summaries. |
| Where the entries travel | On the replication stream; in the answer to a call | A call, so the lagging owner sets the pace: two batches of 64 groups at a time, with a pause under load. |
| Small hosts | The same; sessions | Sessions, since a failed attempt costs a round trip, which at 900 ms is a fifth of the time for a heal. |

A missed snapshot, more than 64 entries or 64 KiB, a split commit, and copies that each lack something still need sessions. A missed control record other than an ordinary admission loads the engine of the lagging owner only.

In `TailRepairTest`, 150 groups miss up to ten commits each. Their repair loads no engine on any owner.

On real processes, one of three hosts with 1,500 groups was paused for 10 s under 500 commits and 100 reconnects a second. In the 6 s after its return the hosts took 2.2 cores instead of 1.3-1.6, commits had a p99 of 67 ms, and no
copy was missing at the end. That is one run on a busy machine. **The gain over sessions was not measured**: both runs of a larger comparison exceeded their time limit. The simulator's hosts have too few groups to use this path; with
it forced on, 500 seeds lost nothing, and two failed on a device, which was not analyzed further.

[A later entry](host-reconciliation.md) replaces the digest in the request by the tips, and has the measurements.
