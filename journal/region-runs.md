# A region on separate machines

## The questions

One machine cannot answer these, because its hosts share cores with their generator, and no packet between two hosts can be dropped there.

1. **Late or lost?** Two runs of earlier releases ended with a joiner that lacked a replicated write. Does any replicated write
   leave all disks under slow hosts, a partition between hosts and an erased disk? The check now waits for a quiet fleet and reads the disks.
2. **Whose collapse?** One host stayed overloaded after 1,500 joins a second, but so did its generator. With generators on machines of their own, does a host recover?
3. **What does the peak cost per core,** with groups of the target's sizes, fan-out, real interrupts and a network between the hosts? What fails first in each event of the target?

The smallest fleet that has zones and a choice of owners is six hosts. With four cores each they have a third of a region's cores, and get a third of its load.
