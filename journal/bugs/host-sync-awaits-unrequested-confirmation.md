# A sync between healthy hosts runs into its timeout (open)

A sync ends when each other owner has confirmed the whole log. A host asks for a prompt confirmation only of what its own devices await, so entries from another host are confirmed late.
A host without a device then reaches the 10 s timeout, and requests a comparison of digests, which counts as a pending repair for 10 s more.

Three host processes with 56 groups, about 100 writes and 3 joins a second, and no fault had at least 40 such timeouts in 40 s. With more groups or after a fault, `fleet status` twice exited with 75 for over 100 s.

With [a one-line patch](../../prototypes/open-bugs/host-sync-confirmation.patch), the host asks for a confirmation of its whole log while it waits for one. One run of the same load then had no timeout in 110 s, and settled within 14 s of each of two erased disks.
The machine's load average was about 100 in both runs. `SyncConfirmationTest`, the other host tests and 120 new seeds pass with it.

It is not applied, because regression seed 55253 then takes another course and fails `TIMELY_CONVERGENCE`: a partial heal over five hops of 900 ms takes 11,463 ms against a limit of 11,263 ms.
That heal has not been analyzed.
