# Independent check of the promises

The project's tests share their authors' assumptions. For this check, a model that had written none of the code listed
the promises and wrote a checker from the manual alone. Only then did it read the implementation. The checker is a set of
Python scripts with its own SOCKS5 proxy, which use `bin/dundb`, HTTP and the command line. It is not in the
repository; the Java tests named below keep its findings fixed.

The [latest check](#repetition-with-mixed-releases-compaction-attachments-and-accounts) covers the latest code; the other sections describe earlier commits.

The random faults found no lost write. **Both losses were found by reading the code for cases that the random faults
do not include**, such as an `OutOfMemoryError`, and then provoking those on real processes.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged write reaches every member | Each transaction also inserts its id. Only a write that was not yet `replicated` when its disk was erased or restored may be absent. |
| A joiner acknowledges nothing before it has synced | Each refusal is retryable. The first acknowledged transaction reads every id that the inviter held. |
| A synced device writes at once after a restart | It is never refused again, also offline or restored, unless it was removed or demoted. |
| A device reads its own writes | A query follows each acknowledgement, and the count of ids never falls. |
| Rows are equal within 10 s of a heal | The time until the counts agree; then all tables, the schema and the members are compared. |
| A commit is atomic | Each id goes into two tables, whose counts must match in every read. |
| Rows follow the merge rules | A model gives each cell's value. A value that was knowingly overwritten never wins. |
| A value that loses is a conflict of its author | Checked for 80 cells with skewed, concurrent updates. |
| A drop removes exactly the rows that its author saw | The dropping transaction reads them first. |
| A retry with an idempotency key runs once | Requests with a key and an unknown outcome are repeated. |
| A removed device reads nothing later, and delivers its writes when invited again | Its rows are compared with the remover's later writes. |
| Hosts, relays and logs see no row or invitation | A search of their files and of all traffic. |
| Hosts can be erased, restored, added, drained and replaced under load | No loss, and `fleet status` settles. |
| Roles, expiry, use limits, recovery, quota, deletion and fleet moves hold | Directed scenarios. |
| SQL behaves as in SQLite, and merging never fails | Random transactions against SQLite itself; 11 races of definitions and values; 22 unusual definitions. |
| A full or failing disk loses nothing, and writing resumes | `write` returns ENOSPC, or `fsync` EIO, through a preloaded library, on a device and on a host. |
| Wrong clocks, large commits, live queries, idle groups | Clocks at 1970 and a year ahead; 30 MiB at `-Xmx256m`; no disk write or descriptor growth. |

## Faults under load

Six devices write two groups with random schemas, one on three hosts and one without hosts, through two relays and
direct connections. Each round has two to five faults and a one-way delay of 50 to 900 ms: SIGKILL, SIGSTOP, silent,
reset and one-way cuts, erased, restored and cloned devices, one or all hosts erased or restored, removals, demotions, key
rotations and host list changes. The workload creates, alters and drops tables, and causes snapshots. The seed does not
fix the schedule, which also depends on timing.

The machine had 8 cores and other work, so the times are pessimistic. A heal counts if no device had to join or be
promoted in it.

| Commit, seed | Rounds | Acknowledged writes | Safety violations | Heals over 10 s | Slowest heal | Load average |
| --- | --- | --- | --- | --- | --- | --- |
| `9f87b83`, 9101 | 8 | 5,849 | 0 | **2 of 7** | 15.9 s | 31-71 |
| `6bcdac0`, 9102; ended by the drained host below | 3 | 1,848 | 0 | 0 of 3 | 6.4 s | 28-40 |
| `6bcdac0`, 9103 | 25 | 12,644 | 0 | **4 of 16** | 89.1 s | 14-87 |
| `d0a473b`, 9104 | 30 | 17,099 | 0 | 0 of 15 | 6.0 s | 19-50 |
| `c61c106`, 9105 | 18 | 10,918 | 0 | 0 of 8 | 7.6 s | 23-47 |
| `ef52926`, 9201; after all fixes below | 36 | 22,713 | 0 | **3 of 28** | 21.8 s | 13-40 |
| `178380d`, 9202 | 18 | 11,172 | 0 | 0 of 13 | 5.1 s | 7-34 |

In the 89 s heal, the links of most processes timed out in the same second, which points at the checker's proxy. From
seed 9104 on, the proxy had priority over the JVMs and measured its own stalls. The first six late heals were not
traced further.

In each late heal of seed 9201, the last device had been restored from a backup and lacked 5,700 to 11,700 commits. The
guarantees allow for a backlog's transfer time. But in one of them, which combined a drained host with 900 ms of delay,
the other devices also took up to 14.1 s. The proxies carried 102 to 199 MB in those heals, which suggests that a restored
device receives its backlog from several peers. Counting its bytes per session is the next step.

A first run of seed 9201 ended in its second round: a paused node shut down in an orderly way when it resumed. Only a
signal causes that, the checker sent none, and a 32 s pause did not reproduce it. The sender is unknown.

As a control, the checker was told to require even unreplicated writes, and a cut-off device was erased. It reported 16 lost
writes. All directed scenarios passed on `ef52926`, apart from the open items below. That commit also wrote the first
archive of `StoredDataTest`, which fails if a device's WAL in it is truncated.

### Repetition on the UDP transport

Another model wrote a second checker from the manual, and read no source. Six nodes, three hosts and a relay run on
loopback in one network namespace, with a hosted and a hostless group. nftables cuts flows, also one way, drops 15% of
the packets or blocks UDP; one node always uses TCP. Each round has two such faults, a SIGKILL, a SIGSTOP and one more
event: an erased or restored disk, an offline or relay restart, a 36 s outage, a schema change, a removal or a replaced
host. Writes stop at each heal, which is timed per group.

| Commit, seed | Relay | Rounds | Acknowledged writes | Safety violations | Heals over 10 s | Slowest heal | Load average |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `05f4d027`, 9301; ended by an error in the checker | UDP, no delay | 3 | 1,473 | 0 | 0 of 6 | 3.5 s | 27-40 |
| `05f4d027`, 9302; likewise | TCP, 50-900 ms | 5 | 2,707 | 0 | 0 of 10 | 6.1 s | 11-26 |
| `05f4d027`, 9303 | TCP, 50-900 ms | 19 | 7,447 | 0 | **2 of 38** | 26.6 s | 16-56 |
| `a759d225`, 9305 | UDP, no delay | 17 | 6,206 | 0 | 0 of 34 | 2.9 s | 7-38 |

The last run had 16 joins with 549 refused writes, 36 writes directly after a restart, 4 removals, and 7 device and 5 host
disks erased or restored. Those devices lost 34 writes, none of them reported as `replicated`. No joiner showed a row that
was deleted before its invitation, or had its value in a file as plaintext. The checker detected each of ten edits to the
record. After seed 9301, it accepts `NOT_YET_SYNCED` from a removed device that is joining again.

**Both late heals, 20.4 s and 26.6 s, were [explained later](catch-up.md#the-heals-of-204-and-266-s).** They were in one round at a load of 45, in which a device was restored
from a copy that lacked 2,300 commits per group. After 10 s it had applied none of them, and three members of the hostless
group lacked 18 commits. The same restore and cut in new groups took 1.4-4.3 s at a load of 26-31 (seed 9304, two rounds).

Not checked: UDP with delay, and a delayed link to a host.

### Repetition with counters, migrations and large commits

The second checker ran again with new seeds and schemas, still without knowledge of the source. Each write also
increments two `INTEGER COUNTER` rows. Links have no added delay, and each JVM has 300 MB of heap and only the C1 compiler.

| Commit, seed | Rounds | Acknowledged writes | Safety violations | Heals over 10 s | Slowest heal | Load average |
| --- | --- | --- | --- | --- | --- | --- |
| `cfd59d04`, 9404 | 12 | 4,208 | 0 | 0 of 24 | 6.3 s | 11-37 |
| `8f49daf2`, 9405 | 16 | 6,953 | 0 | 0 of 32 | 5.7 s | 4-46 |

Seeds 9401-9403 were trials of the checker. Its own invalid SQL was their only violation.

Seed 9405 took six minutes. It had 28 joins, 2,245 writes refused with HTTP 503, 22 writes directly after a restart, a removal
from each group, a replaced host, and 4 device and 4 host disks erased or restored. No acknowledged write was lost. No
joiner showed or stored as plaintext a row that was deleted before its invitation, which is the only evidence that joins used
snapshots. The checker detected each of 13 edits to the record, among them a lost write and a wrong counter.

| New case | Result of seed 9405 |
| --- | --- |
| Skewed increments, by UPDATE and by upsert | One counter equalled the number of writes in every read, and each equalled its sum after every heal. |
| RENAME TO, RENAME COLUMN and DROP COLUMN, twice per group, while one writer is cut off | All 2,058 inserts into those tables had their values under the last names. |
| A commit of 6 MB per group. Its author, a receiver, and a host or the relay are killed after 3.1 and 3.6 MB of the author's traffic. | Only the author had it before the kill. All members had it 5.2 and 5.7 s after the restarts, with the right hashes. |
| A join while the hosts, the inviters and all other devices are down or paused, except one writer behind the relay | The joiner wrote to both groups within 4.8 s. |
| Five devices at one address join both groups, of over 7 MB each, at once. A sixth follows, and is killed during its joins. | All 12 joins ended with the right rows, and the joiners exchanged 1.8 MB. |

**Those 12 joins took 23-71 s**, with 17 JVMs, continuing writes and a load average of up to 46. In seed 9404, with groups of 7 and 1 MB,
they took 6-20 s. The cause was not traced. The joiners could use only UDP, one host and one device. In two trials with all
donors, TCP and a rate limit, they exchanged no bytes at all.

Not checked in these runs: any delay, concurrent migrations, and table rebuilds.

## Repetition with mixed releases, compaction, attachments and accounts

A third model listed the promises from the manual and the project's requirements, and wrote a new checker. It read the source only to explain a failure, and to choose
cases for the newest code. The checker is again a set of Python scripts outside the repository.

**Random runs.** Three hosts, a relay and seven nodes are processes, each in its own network namespace, behind a router that delays, drops and cuts IP packets. Six devices write to a
hosted and a hostless group, three times a second each. Two pairs of them share an account. Every request and response is recorded, and the checks read only that record.

| Part | Content |
| --- | --- |
| A write | One transaction with an idempotency key. It reads the state, inserts, updates and deletes rows, and increments a counter. Some add or delete an attachment, update 2,000 rows, or create a table that the others create too. Caches hold 300 KB. |
| A round | A one-way delay of 5 to 900 ms, and 0 or 1% of loss. Two to four faults: SIGKILL, SIGSTOP, a restart while offline, a partition, a one-way cut, the loss of two or three hosts. One or two purges or changes of the retention period, to as little as 2 s. In 40% of the rounds, a host gets an empty or old disk. |
| One event per round | A join on an empty disk, a restored backup or disk image, an account's restore, link, removal or new key, a named migration on two devices, or a replaced host |
| Profile `current` | One release, optionally with SeaweedFS as a bucket that is paused |
| Profile `mixed` | Commit 42a1f311 on two hosts, the relay and two devices, which are upgraded during the faults |
| Profile `forced` | Commit 42a1f311 on one host and two devices, and an admin requires level 2 before their upgrade |

| Promise | Check |
| --- | --- |
| No acknowledged write is lost | After each heal, every member has each write that was acknowledged or read on a surviving disk, or reported as `replicated`. |
| A joiner writes only after it has synced | Its first acknowledged transaction reads all that its inviter held, or for an account all that the group held at the previous heal. Every earlier answer is the retryable `NOT_YET_SYNCED`, with a status. |
| A synced device writes at once after a restart | It is never refused, also offline or restored, and waits at most 5 s unless it is paused. |
| A device reads its own writes | A query follows each write, and no read has less than an earlier one. |
| Transactions are atomic, and run once | The rows, versions and counter of each read are a function of the number of writes per disk. |
| Members agree within 10 s of a heal | The time until each has all that any had at the heal, while the writes continue. Then the writes stop, and all tables must be equal. |
| No table forks, and no overwritten value returns | A table that several devices created has every row. No value that a surviving write has read and replaced is present. |
| An attachment survives with its row | A random member reads six after each heal, and a new one reads all at the end, with their hashes. Excused: one whose author's disk was lost before `replicated` and, without hosts, one that has outlived two lost disks. |
| A purge erases, and a joiner gets no deleted value | A search of the devices' files. A purged attachment is unreadable. |
| An account keeps the member, and excludes | One member id per person. A removed device reads no later write of its remover. A replaced key is `REJECTED`. |
| Joins, replication, purges, level raises and host changes end | Each has a timeout of 90 to 240 s. No process exits, and no response is HTTP 500. |

**Directed scenarios.** 67 scripts each make two features meet on their own processes: for example, a restore by the account key after a purge and a move to another fleet, a purge in mid-join,
a void deletion with attachments, an old host among new ones, and SIGKILL or a full disk during a staged merge.

**Each check can fail.** An edit of the record for each of the 12 checks is detected. At first one was not: the times had milliseconds, so a read that directly followed its write counted as concurrent, and
the check of own writes skipped it. Two builds with a planted fault were also detected: a random genesis, and writes during a join.
Two others were not, and neither changed what a client saw: a gate that opens at the admission, and a replaced key that stays registered in the groups, whose directory still refuses it. The simulator detects both.

### Findings

**No row was lost. Both losses of attachments came from directed scenarios.** One random run also showed attachments missing after a removal, but other disks had been lost there too.

| Fault | Found by | State |
| --- | --- | --- |
| **Loss.** Without hosts, an account removed both holders of an attachment, and each erased the group. | A scenario | [Fixed](bugs/former-writer-erases-last-attachment.md) |
| **Loss.** Without hosts, both holders were demoted, and `forget(false)` succeeded on each. | A scenario | Fixed, with the above |
| After a rise of the delay from 50 to 900 ms, a commit of 130 KB took 23 to 35 s, as in commit 42a1f311. It now takes 3 s. | A heal of 15.5 s | Fixed; `LateHealTest` |
| `erased_before` stayed null on a device that had ended a purge with a later checkpoint than the hosts. | A random run | Fixed; `CompactionTest` |
| A drained host never reported the end of its repairs of attachments. | A random run | Fixed; `HostedAttachmentsTest` |
| An author sent its offline backlog to several neighbors at once, and a heal took 12.5 s. | A reproduction script | [Fixed](bugs/author-sends-to-every-neighbor.md) |
| An account was `synced` although a group had refused its removal. | A scenario | Fixed; `AccountRemovalTest` |
| A restore never becomes `synced` if the operator has deleted a group. | A scenario | Open; `OpenAccountIssuesTest` |

The checker was wrong four times, and the manual right: an admin's removal of her senior device takes effect only at its witnesses; a lost device of the previous release holds the level down;
a lost device of the senior admin stops a hostless purge until it is removed; and without hosts, two lost disks can take an attachment. Once it took the later of two times for the loss of a disk.

### Results

Each of these random runs had four cores to itself for its 11 JVMs, with only the C1 compiler. Other work shared the disk; steal was not measured. A heal is counted per group.

| Commit | Profile, seed | Acknowledged writes | Joins | Attachments | Purges | Safety violations | Heals over 10 s | Slowest heal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0da0eadd` | `current` with a bucket, 4700 | 5,261 | 6 | 514 | 8 | 0 | 0 of 12 | 1.2 s |
| `0da0eadd` | `mixed`, 4701 | 5,552 | 10 | 175 | 4 | 0 | **1 of 14** | 11.4 s |
| `0da0eadd` | `forced`, 4702 | 4,544 | 8 | 383 | 12 | 0 | 0 of 20 | 8.6 s |
| `43529152` | `current`, 4703; four rounds | 2,079 | 6 | 209 | 7 | 0 | 0 of 8 | 4.3 s |

**The late heal** was at 50 ms of delay, on a device that had just started from a backup and lacked 2,200 commits. It received nothing for 4 s after the heal, and then applied about 300 commits a second.
It was not traced further, and has no test.

On `0da0eadd`, 66 of the 67 scenarios passed. In the other, SeaweedFS did not start on the busy machine; it passed when it ran again.
Commit `43529152` then changed the rate control and the memory budget. It had only the short run above, and two scenarios of the gate, which passed.

Thirteen earlier runs, from `7a485dab` on and mostly on a saturated machine, had 66,748 acknowledged writes and lost none. Six ended early: two at faults above, two at a purge that exceeded its timeout at a load
average of 300 or more, and two through the checker. Their heals took up to 23 s, and writes up to 12 s; those times say little. Only one had UDP blocked.
A fourteenth, with the heal of 15.5 s, reached its time limit before its record was checked.

**The reproduction scripts**, 199 for earlier bugs and limits, ran as a whole twice. On `7a485dab` and on `a5d58fae`, 194 passed.

| Script | `7a485dab` | `a5d58fae` | Classification |
| --- | --- | --- | --- |
| A joiner's disk after 200,000 deletes | Fails | Fails | Known issue; `TombstoneSizeTest` |
| An offline link after two replaced hosts | Fails | Fails | Known issue; `OfflineLinkTest` |
| A hand-written data migration runs twice | Fails | Fails | Outdated by named migrations |
| Writes during a snapshot's merge | Fails, 6.9 s | Passes | Fixed; 0.2 s on free cores |
| An offline backlog goes to every member | Fails, also on free cores | Fails on saturated cores | A regression, fixed. On free cores, `0da0eadd` takes 7.4 and 6.2 s of 10. |
| Congestion on a slow link | Passes | Fails on saturated cores | On free cores, `0da0eadd` takes 30 s of 47.5. |

Not checked: power loss, push, `wss`, JDBC, Android, wrong clocks, limited bandwidth, hosts with many groups, and groups of more than seven devices.

## Faults found and fixed

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| **Loss.** A node with 150 MiB of heap never got the rows of a 25 MB commit, also after a restart, and reported `caught_up`. | The commit loop caught only `RuntimeException`. After an `OutOfMemoryError`, the next flush stored the frontier without the entry. | An `Error` discards the unflushed changes, and appears in the status. | `LogRecoveryTest` |
| **Loss.** With the hosts unreachable, two members each called `forget(false)`, and a write was gone. | Only a device's own commits counted. | A member of a hosted group must be `replicated`. | `HostedGroupTest` |
| **Wrong data.** Import turned Latin-1 text into U+FFFD. A UTF-16 file got a garbled error. | Lenient decoding. | Both are refused by name. | `ImportExportTest` |
| **Wrong result.** Deleting parent 1 left a child that held the text `'1'`. | The insert compared with the parent's affinity, and the delete did not. | Both do. | `ReferenceAffinityTest` |
| **Wrong result.** `syncOnce` returned true after `leave`, with writes unsent. | `REMOVED` ended every wait. | It waits for the commits. | `MemberManagementTest` |
| After one failed fsync, a host stored nothing more, and stayed ready. | RocksDB is read-only until it is reopened. | The host exits. With a full disk it is neither ready nor settled. | `RocksDbEngineTest`; the exit only by script |
| An index with 600 terms and a concurrent 2 MB value stopped a device's sync. | The index entry exceeded SQLite's 1 GB. | At most 30 terms. | `SchemaEvolutionTest` |
| Export failed after two members had created one table with different keys. | It ran an index that the merge had skipped. | It exports the indexes that exist. | `ImportExportTest` |
| `ensureSchema` failed at every start after a view had lost its name to a table. | It took the merge's result for the app's mistake. | It skips that view or index. | `SchemaEvolutionTest` |
| A drained host could not start with an empty disk, although the manual says to keep it running. | Its key was in no list. | `--listen` suffices. | `HostTest` |
| With 48 writers, a healthy device logged 44 corrupt records. | Commits that are signed during their fsync had left the cache, and were not yet in the store. | The sender also reads the write buffer. | `UnsignedCommitsTest` |
| SQLite's temporary directory was set at each open. | Its manual forbids that while other threads use SQLite. | It is set once. | None; no failure was observed |

Reopening RocksDB inside the process was rejected. It would drop imports that bypass the write-ahead log while their
flush still succeeds, and a restart already makes a host catch up.

### Earlier checks

Two shorter checks, up to `95888ea`, ran 31 rounds with 17,000 inserts and no loss. They fixed these:

| Fault | Test |
| --- | --- |
| Without hosts, the invitations of a reader, or of a member without an address, never finished. | `HostlessInvitationTest` |
| Other statements under a used idempotency key were acknowledged, and never ran. | `TransactionTest` |
| `ensureSchema` failed on a reader with nothing missing. | `TransactionTest` |
| After a kill between write and fsync, a commit could be confirmed from the page cache. | `GroupDatabaseTest` |
| A deleted group's file kept the results of idempotent batches. | `MemberManagementTest` |

## The code against its dependencies

About half of the main code of the device, the host and the relay was read. The rules that resolve membership and the
snapshot codecs were not.

| Dependency | Compared | Mismatch |
| --- | --- | --- |
| SQLite | WAL with `synchronous=FULL`, recovery, checkpoints, rollback after errors, size limits, text encoding, affinity | Four, above |
| RocksDB | Synced, unsynced and unlogged writes, iterator status, use after close, background errors | One, above |
| Netty | Bounded writes, paused reads, frame limits, buffer release | None |
| Noise | IK, the nonce format, 65,535-byte messages, small-order keys, a replayed first message | None |
| SOCKS5, WebSocket | Credential lengths, remote name resolution, frame limits, pings under backpressure | None |
| zstd, Protocol Buffers | A bound on the content size before allocation; bounds on messages before parsing | None |

## Open

The second, third and seventh follow from the code or the manual; the others were observed.

- **A row whose bytes change on a device's disk is not detected there**, and that device's next snapshot gives the wrong value
  to joiners. Only log records have checksums. A fix needs a checksum per row, and a replay of the log as the repair.
- Without hosts, a write is lost if its author and the one member that stored it both forget the group. The second cannot
  know of the first.
- An expired invitation still gets new keys until it is revoked, so its holder can decrypt with a host's help. The
  threat model says so. Withholding the keys would gain little, because that host could also admit the holder.
- A device whose heap is too small for a commit stays behind, with `STORAGE_FAILURE` in its status. A 25 MB commit
  needed over 176 MiB.
- Past the quota, the other members report `caught_up` without the refused writes.
- A joiner that reaches nobody stays in `CONNECTING` with no `last_error`.
- One transaction changes at most 100,000 rows.
- Each SIGKILL of a node leaves sqlite-jdbc's 1 MB library in the temporary directory.

Not checked: power loss, `wss`, LAN discovery, JDBC, Android, limited bandwidth, the 30-day retentions, and groups of more
than seven running devices.
