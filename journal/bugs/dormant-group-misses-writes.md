# A dormant group missed writes that an open one receives

The watch relied on two majorities sharing a host. An independent test on real processes, with 36 groups on one device, found two cases that this argument does not cover.
With 10 groups, none of which is dormant, the same steps delivered every write.

| Case | Result | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| One host is down during a replicated write, a second returns from a backup, and the third is 900 ms from both. | `syncOnce` returned true, and 12 groups lacked the write. | A host compared the watch with its disk before it had caught up. | A request waits for the first comparison with the other owners. A group that differs then is reported as changed. | `StaleHostWatchTest` |
| The writer reaches only one host, which is cut off from the other two. The reader reaches all three, and has no relay. | 15 groups lacked the write after 25 s. | The write was not replicated, and the reader did not watch that host. | The device watches at all hosts after 3 s. | `GroupWatcherTest.changeOnOneHostOpensItsGroup` |

Reporting every group as changed during the comparison would have opened all dormant groups after each restart of a host. Watching at all hosts from the start would add half to the
bytes of a background sync. So a sync that ends within 3 s can still miss a write that is not replicated.
