# Independent check of the promises

The project's tests share their authors' assumptions. For this check, someone who had written none of the code
drove `bin/dundb` over HTTP with separate Python scripts and a separate SOCKS5 proxy, and read the code only after
the first failures. The scripts are not kept; each fixed fault has a Java test. The machine had 8 cores at a load
average of 12-85, so all times are pessimistic.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged write reaches every member | After each round, every acknowledged insert, update and delete is in effect on all devices. |
| A joiner refuses writes until it has synced | Execute, schema, seed and invite return 503 offline; execute also after `kill -9`. After its first acknowledgement, each of 40 joiners holds the 2,000 earlier rows. |
| A synced device writes at once after a restart | A device that has acknowledged once never returns an error status again, also if restored or cut off. |
| A device reads its own writes | A query follows each acknowledged insert. |
| Rows are equal within 10 s of a heal | The time until a checksum of the busiest table agrees; then a comparison of all tables. |
| A commit is atomic | Each insert and delete covers two tables, whose keys must match after each round. |
| Roles, expiry, revocation, use limits and removal hold | 13 devices, with hosts, with only a relay, and with only the founder listening. |
| Bad input gets a clear error and changes nothing | About 100 statements and request bodies, and requests past the size limits at `-Xmx256m`. |
| Hosts and logs hold no row value or invitation | A search of their files. |

## Faults under load

Eight devices write about 20 tables and create new ones concurrently. Each round has six seeded faults: `kill -9`,
SIGSTOP, silent cuts of machines or links, resets, and erased or restored host disks. From the third round, one
device is also erased, restored or cloned before each round.

| Build | Topology | One-way delay | Rounds | Live acknowledged inserts | Lost, revived or partial | Time to heal | Load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fixes | 3 hosts | 100 ms | 4 | 3,793 | 0 | 1.7-8.5 s | 30-85 |
| Before | Relay only | 200 ms | 7 | 2,115 | 0 | 4.6-6.9 s, **10.7 s and 57.6 s** | 28-61 |
| After (a9136d2) | 3 hosts | 100 ms | 8 | 5,756 | 0 | 1.3-7.0 s | 27-39 |
| After | Relay only | 200 ms | 6 | 2,303 | 0 | 2.3-4.7 s | 31-37 |
| After | 3 hosts | 900 ms | 6 | 3,321 | 0 | 5.6-9.8 s | 12-22 |

The two late rounds ran at loads of 55 and 61, and during the second even local writes stalled. The same seed took
3.4 s and 3.7 s at a load of 37. Overload is the likely cause, but that was not proved, and no fix below addresses it.

With silent cuts alone (0.3-20 s long, 900 ms of delay, seven cuts per topology), rows were equal after 6.1-8.2 s
with hosts and 3.4-5.7 s through a relay.

Forty simultaneous joiners through `rig relay --delay-ms 50-900 --drop-after-s 20` had their first write
acknowledged after 4.5-7.6 s. Under a file size limit, refused writes left no rows, and both writing and syncing
resumed once it was lifted. 64-bit integers, negative zero, BLOBs, NUL and astral characters replicated exactly. A
256 MiB node took 10,000 statements of 16 MiB in one request, streamed a million rows, and joined that group.

## Faults found and fixed

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without hosts, a reader's link invitation never finished. | Only the inviter could admit, and a reader cannot be a donor. | The invitation names up to two other writers, which admit on its behalf. | `HostlessInvitationTest` |
| Without hosts, no invitation of a member without an address worked. | The inviter was the only donor. | The same. Those writers also serve an ordinary invitation while the inviter is offline. | `HostlessInvitationTest` |
| Other statements under a used idempotency key were acknowledged, and never ran. | Only the key was stored. | A hash of the statements is stored too, and a mismatch is a 400. | `TransactionTest` |
| `ensureSchema` failed on a reader with nothing missing, although apps call it at every start. | The role was checked before the changes were known. | `ensureSchema` and `seed` refuse a reader only if they have changes. | `TransactionTest` |
| From reading the code: after a kill between write and fsync, a commit could be confirmed from the page cache. | SQLite's WAL recovery does not sync. | Opening a group runs a checkpoint. | `GroupDatabaseTest` checks the checkpoint, not a power loss. |

Letting a reader serve its own linked device was rejected, because a joiner accepts every commit from its donor, and
a reader cannot vouch for a removed writer.

A batch of eight 50 MB results also exhausted the heap. A separate change has since limited the sum of a batch's
results.

## Open after the first check

- 32 concurrent queries of 5 MB rows exhausted a 256 MiB heap: 19 failed, and the node kept serving. Request bodies
  have a shared memory budget, but responses do not.
- An UPDATE or DELETE of more than 100,000 rows is refused with 413, and so is an UPDATE of one column in 100,000
  rows of 15 columns. These are the documented limits, but they are below the stress size of a million rows.
- Without hosts, an invitation names only the writers that existed when it was created. If none of them, nor the
  inviter, is reachable, the joiner stays in `CONNECTING` with no `last_error`.
- A retry with an idempotency key returns the commit id, but not the first call's results.
- From reading the code: a group whose SQLite file cannot be opened can be neither forgotten nor joined again through
  the API. The file has to be moved away by hand.
- A host with `--metrics` logs a Micrometer warning at each start, and `rig relay` logs stack traces if devices dial
  during its shutdown.

Not checked: power loss, a full disk (507), wrong clocks, one-way cuts, corrupted records, `demo`, and more than 41
devices in a group. `up` was only started and stopped.

## Second check: rowid tables, drops and deletion

A model that had written none of the code drove commit `95888ea` over HTTP, with three or four `node` processes at
`-Xmx256m`, direct connections and no hosts. It read the capture path, the row storage, and the classes for deletions,
drops and use limits, but not the merger or the snapshot code. Each check ran once.

| Check | Result |
| --- | --- |
| 4,680 random transactions (1,975 accepted) in eight groups: key updates, REPLACE, upserts, cascades, ADD COLUMN, DROP and CREATE. Three rounds of offline edits with `kill -9`, then a late joiner and concurrent edits. | Equal rows on all devices. No oracle checked which write won. |
| Writes to the rowid as `oid` or `'rowid'` | Refused. |
| DROP of 120,000 and 180,000 rows: with other writes in its transaction, `kill -9`, concurrent edits, or a new table of that name | A polling peer saw no partial state. The concurrent insert stayed, and the update became a conflict. |
| Idempotent retries after `kill -9`, and of a batch without changes | The first results. |
| A deletion by a removed admin, with `kill -9` before it was voided | All rows returned, an unsent write included. |
| A DROP by an admin who had become a reader | The table returned empty on every device, as documented. |
| An inviter restored from before the only use of its invitation | The second joiner was rejected. |
| Transactions, seeds and results past their limits, also eight at once | 413, and no `OutOfMemoryError`. |
| At `3eb1327`: the tutorial in an empty directory after an install from a `file://` clone; `demo` from the unpacked archive | Both passed. |

**Fixed.** After the first step of a deletion, the SQLite file still held the result rows of idempotent batches in
plain text. They are now erased with the tables, and `MemberManagementTest` fails without that. A retry after a void
deletion therefore returns the commit id without results.

**Not fixed by this check:**

- An INSERT ... SELECT of 3.5 GB was refused only after 9-10 s. One of 700 MB first wrote a temporary file of that
  size, so the transaction limit does not bound SQLite's temporary files.
- `SELECT oid FROM t` returns the device's own rowid, although `rowid` is refused.
