# Small messages kept the round trip of an earlier path

**Symptom.** A device wrote ten small rows a second while its one-way delay rose from 50 to 900 ms. A commit of 130 KB then needed 23 to 26 s instead of 2.5 s, over real sockets, also on commit 42a1f311.

**Cause.** Until a train has measured its rate, a sender whose round trip is 1 s above its minimum keeps only eight packets in flight. The minimum restarts after 10 s without data, or after 5 s of unexplained delay in a paced transfer.
Small messages are neither, so the new delay counted as a queue for ever.

**Fix.** Those 5 s also run while less than a train is queued. In `DegradedPathTest`, the transfer takes 2.5 s instead of 22.3 s. A link without a rate limit does not show it.

**Regression.** Idle sessions behind another sender's queue then restarted too, and took that queue for their minimum. Seed 3 of `SlowMemberTest`'s slow downlink needed 50 s instead of 47 s, with a limit of 47.5 s.
So an unmeasured path restarts only when more than eight packets are queued, which restores the 47 s. Also skipping the restart on a path that is known to be slow, or whose minimum exceeds 1 s, gave 44 to 45 s there
but slowed seed 1 from 37 to 41 s; neither was adopted.
