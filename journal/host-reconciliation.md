# Owners that differ, without sessions

## Problem

Whenever two owners' logs differed, the group left the head record and the replication stream, and loaded an engine on all three. That is rare in a healthy fleet, and true of every group in use after a fault,
when the hosts have no time to spare. I listed the causes by printing the reason of each engine load while one of three hosts with 120 groups was cut off and returned under traffic
(`ManyGroupsTest.ownerThatIsCutOffAndReturnsUnderTraffic`). It now loads none.

| Cause | Options | Choice |
| --- | --- | --- |
| An append met a gap, or crossed another owner's | The receiver undoes its own last entries; every append carries the tips; the receiver answers a mismatch with its tips | The last. Undoing must guess a subset once three owners write, and tips in every append cost up to 75 KB. One retry with the missing entries also repairs a returning owner's busiest groups first. |
| The tail repair met a live append, or copies that each lacked something | Retry by digest; ask by tips | Tips. The caller had loaded its log anyway. The digest is still undone to see that this host is ahead, which spares the healthy owners a call. |
| A third copy was refused or late | 20 sessions a second; only a summary | Only a summary on a large host, which also waits 8 s for a report instead of 2. Sessions do not make a slow owner faster. |
| A group awaited its repair | The engine; the head, which the repair then updates | The head, as the engine answered before its sync too. The reconnect waits up to 400 ms, and its group moves to the front. |
| The host was cut off from both other owners | | The head serves reads. Otherwise each connected group loaded its engine, was marked as unsynchronized, and needed sessions after the heal. |
| A comparison took over 30 s | A longer limit; none | None. At the limit, every group in use opened sessions. |
| A device failed over with only the hash of its frontier, or with unsent writes and no cursor | | The head asks for the tips, and assumes ancestors as the engine does. The simulator compares both answers with the engine's. |

**My wrong guess** was that the first six rows were all. With them built, the test still loaded 141 engines, all for the last row. A real device that starts while its first host is down sends the next one a hash.
**The benchmark's devices never do**, so no run on real processes had shown it, and none can show the gain.

An owner may now confirm an append although it holds more than the sender. It must not if that includes a control record of a device, such as a removal: the sender would tell a removed device
that its write is replicated, where a session had first delivered the removal. `FrontierClaim` refuses that case.

On real processes, with 20,000 devices and 500 commits and reconnects a second, one of three hosts was paused for 20 s. In the 10 s after its return, commits had a p99 of 276 ms and the hosts took 5.9 cores instead of 2.9; the next
10 s were normal. After the transport's later changes those figures were 157 ms and 4.4 cores. Each is one run on a busy machine. **I have no run of the same event with the earlier repair**; on separate machines it took 20-40 s.

## A restart

A restarted host held reconnects until all groups were compared, for up to 30 s. It now asks the other owners for the digests of the held groups, 1,024 per call, and fetches those that differ first. A test in which no host can
build its index serves a reconnect, with the commit that its host had missed, within a second.

Counting the loads on real processes then showed two more causes, in the seconds in which the JVM is coldest. With 14,000 devices, one host loaded about 1,050 engines.

- Another owner's summaries can arrive before this host's first poll of it is answered. The group then counted as caught up, but the head lacked that owner's features, so the engine loaded, and its sessions loaded two more.
  Reconnects now wait for the poll too, which left about 140 loads. Those counts are one run each; a test in virtual time has the same order.
- The dials of devices fill the hosts' sockets, so that polls failed, and the hosts counted each other as lost three times in 7 s. An owner that has reported load now gets a second poll. A lost zone has reported none, and is noticed as soon as before.

**Neither shortened the restart.** Three hosts of 2 cores with 20,000 devices were killed and restarted, with and without both changes at the same time, twice. The generators took 6 of their 10 cores, had turns of up to 0.8 s, and lacked descriptors.

| Convergence from the restart, p50 / p99, s | Without | With |
| --- | --- | --- |
| No steal | 11.8 / 19.5 | 12.1 / 20.6 |
| 1.6 cores of steal | 18.3 / 26.9 | 18.3 / 26.1 |

The hosts were ready after 2-3 s, and then saturated for 20 s. **A third of that was the JIT compilers**, and the rest is handshakes and head loads in code that is not yet compiled. A region has 2.3 times as many devices per core, but four times the cores
for the same compilation; [there](region-runs.md) the p99 was 36 s at half of the peak, before these two changes. The goal of 20 s is missed. The next things to try are a cache of compiled profiles, and fewer hosts dialed per device.

## A refill

Whole groups were already copied in batches. The rate of 8 MB/s came from the window: any tenth of the answers above 20 ms, which a collector's pause causes, held it at one batch of 16 groups. It now keeps half of the cores.
A group that was written during its copy gets a tail instead of a session, and an append for a missing group no longer keeps it loaded, which had blocked its import.

Three hosts, 8,000 devices, 200-270 commits and reconnects a second; a seventh of the groups have the target's sizes and the rest 1 KiB. The times include the new JVM's warm-up, and each row is one run.

| Hosts | Tables, MB | Seconds | MB/s |
| --- | --- | --- | --- |
| 8 shared cores on a busy machine, before | 905 | 19.2 | 47 |
| The same, after | 908 | 13.5 | 67 |
| 4 cores each, after; up to 3.8 cores of steal | 584 | 16.2 | 36 |
| The same, with every group in a session, as a group with erased commits is | 506 | 22.6 | 22 |

**The goal of 50 MB/s at 20% more p99 is not shown.** The first 10 s are the failover of that host's devices, with a p99 of 2-5 s. In the next 10 s commits had a p99 of 110-120 ms against 63-110 before, and reconnects 577, the hedge delay, since
the benchmark does not separate the refilled host's own groups. A copy's time goes to signatures (55%: one per member's chain and one per admission), building its records (25%), and storing and measuring it (20%).
On [separate machines](region-runs.md), at half of the peak, the refill ran at 23 MB/s, and validation was under a quarter of that host's samples. I infer that its four slots mostly waited for their sources. So further batches, one per core, are now fetched
while the window's are validated. **That gain is not measured**; loopback has no such wait, and one run there copied 454 MB at 51 MB/s.

Copying groups with erased commits in batches is not built, and most groups will have some after a month.

## A third copy that was lost with its sender

The benchmark's check of the disks found one group in 12,000 without its third copy after an erased disk. The spare append waits up to 50 ms, so a host can fail after one other owner has a write. Only the returning host was compared,
while it was empty, and the other two would have compared five minutes later. The cause is inferred; `thirdCopyOutlivesItsSender` reproduces the symptom. All hosts now compare whenever one is lost or restarts.

## Large hosts in the simulator

The feature `LARGE_HOSTS` forces this mode on. Before these changes 610 seeds passed with it. Afterward 1,001 more lost nothing; seed 70326 stalls between two devices without hosts, and the heals of 70810 and 71986 took 10.6-10.7 s at 900 ms.
Of 1,400 seeds with and without it, 60108 found that the head sent a device that asks for offers up to 64 KiB instead of 8, which is fixed. In 80200 a cloned key's fork took 10.5 s with 900 ms between the hosts, since a retry
came before the session; a fork now skips the retry. 80196 and 80271 are late without these changes too, and in 60468 a device throws while it opens on a full disk. Later commits change the course of all these seeds. After the last of these changes, 255 new ones with this mode passed.
