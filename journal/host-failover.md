# Failover between hosts

**Problem.** With zones, a lost zone touches every group. Each device then dialed all three hosts, and kept a passive session with the surviving
one that it did not use. So the third of the devices that had lost their host opened two sessions, and the other two thirds one, each of which loads an engine.

**Decision.** `HostDialPolicy` dials one host at a time, and none that the upstream reaches. `JoinHedging` has the joiner's rules. Both are free of
I/O and of replica state, so the fleet benchmark's devices run them too.
