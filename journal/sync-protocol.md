# One-round-trip sync

## Problem

A reconnect must take one round trip and bytes in proportion to the change. The dialer usually has
offline writes, so it names a tip that the responder has never seen. The responder cannot prove that the
dialer holds the older entries of that chain, yet it must send in causal order at once.

## Options

| Option | Cost |
| --- | --- |
| Wait for the dialer's second message | One more round trip in the usual case; 1.8 s of the 10 s heal budget. |
| Resend every unproved chain | The dialer's whole history, at each failover to a new host. |
| Skip by sequence number | Loses a fork. |
| **Skip by sequence number, and let the receiver verify** | Chosen. |

## Decision

The sender skips a tip when the peer is further along the same chain, and lists that tip in the batch as
`assumed`. The receiver can check this, because it has the longer chain. If it cannot prove a tip, it
discards batches, and asks for a restart with the tip marked `unproved` and with ids at doubling
distances, so that the sender finds the fork. A fork costs one round trip; the usual case costs none.

A *cursor* (log position and running hash) per peer removes the need to send unchanged tips. Cursors
are saved a second after they change, not with each commit: a stale cursor is still true, and the
changed tips cover the gap. A confirmation travels in the same message as the sender's own position.
With separate messages, a device that caught up and disconnected at once (`syncOnce`) would have sent
the whole catch-up back at its next connection.

## One pass instead of callbacks

Events only change state. After each batch of events the replica commits once and runs one pass that
derives dials, sends and the next timer from the durable state. Group commit, "send only after fsync"
and "no timer in an idle group" all follow from that loop, and no handler has to remember them.

The store's `commit` blocks. An asynchronous commit would let one group keep working during its
fsync, but every structure would need a durable and a pending version. Blocking costs a pool thread for
the length of an fsync, and hosts batch fsyncs across groups below that interface. When a commit fails,
the replica discards all of its memory and reloads, so there is no undo logic.
