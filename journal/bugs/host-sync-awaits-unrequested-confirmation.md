# A sync between healthy hosts runs into its timeout

A sync ends when each other owner has confirmed the whole log. A host asks for a prompt confirmation only of what its own devices await, so entries from another host are confirmed late.
A host without a device then reaches the 10 s timeout, and requests a comparison of digests, which counts as a pending repair for 10 s more.

Three host processes with 56 groups, about 100 writes and 3 joins a second, and no fault had at least 40 such timeouts in 40 s. With more groups or after a fault, `fleet status` twice exited with 75 for over 100 s.

The host now asks for a confirmation of its whole log while it waits for one. One run of the same load then had no timeout in 110 s, and settled within 14 s of each of two erased disks.
The machine's load average was about 100 in both runs. `SyncConfirmationTest`, the other host tests and 120 new seeds pass with it.

Regression seed 55253 failed with this change at first. It failed without it too, one commit later, and 0a5b5a31 fixed that late heal.
