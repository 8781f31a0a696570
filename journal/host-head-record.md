# The head record

## Problem

A host ran a device's whole engine for every request. Each connected device kept it in memory, and each reconnect loaded it with eleven reads and a replay of all control records.
[docs/hosts.md](../docs/hosts.md) describes the result, and [host-join-cost.md](host-join-cost.md) has its gain.

## When the record is valid

A host can be rolled back to commit 42a1f311, which appends to the log and knows no head record, and then be upgraded again.

| Option | Outcome |
| --- | --- |
| Rewrite it in the batch of each append, as first designed | Not built. With 1,000 members it has 34 KB. And the older release still leaves a stale one, so a test of its validity is needed anyway. |
| It names a prefix of the log, with its running hash, that only commits follow | The first version. The test needs one more read. |
| **It names the size of all control records** | Membership is a function of the control records, and a log never loses one. The branch records hold that sum, and one scan reads them together with the head record. |

So the record is a cache that the engine writes, without an fsync, when it is unloaded. It is also void under other owners, snapshot weight or set of features, and any commit of the engine that is more than
an append deletes it.

## Sessions without the engine

The head must speak to devices of commit 42a1f311, so it implements the ordinary case of the same protocol, on the engine's code for the log, signatures, summaries, cursors and exchanges.
A whitelist of fields decides what is ordinary, so a field that is added later goes to the engine.

A session changes its owner as two synthetic messages, the opening and the latest batch, which the other side reads with its usual code. Closing the stream instead would have made each join
reconnect all connected members.

The simulator found these faults, none of which a directed test had shown:

1. The engine answered the synthetic opening. Two clones of one device then asked for the frontier, which loaded the engine, which answered again, without end. A resumed session now sends no state.
2. That omitted state still counted as having carried the fleet's time. A joiner gets its first state only later, and then took a wrong host clock for the fleet's.
3. The head's summary lacked a partial download. Its comparison with the engine found that, a record that had been written under other features, and an incomplete list of tips for a device without a cursor.

The head differs from the engine in two ways, to save packets. It confirms a commit once, when a majority has it, instead of twice. And it does not confirm a position that the device's summary shows as confirmed.

## Admissions

At first only the other two owners stored an admission by the record, and left it to the engine whether its device was a present member. [host-head-join.md](host-head-join.md) replaces that.

## Open

- One session that is not ordinary keeps the engine for the whole group, as does a digest announcement for 60 s.
- The simulator uses the head in about 40% of its seeds, for about 400 answers in 700 seeds. A workload with more reconnects of idle groups would test it harder.
