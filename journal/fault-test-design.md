# Design of the fault test

## Problem

The promises must be judged from requests and responses alone, for an hour, while disks are lost on
purpose. The options below were compared on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which value must a cell have? | Every write has a unique value. A read may show any write that was not refused, except one that the same device overwrote. | Recomputing the winner by version: it would repeat the product's merge rule, and its mistakes. |
| When are rows equal? | One read of everything, 10 s after the heal. Polled counts only draw the plot. | Polling until equal: a write whose response was lost can arrive later, and equal counts say nothing about values. |
| Late or lost? | Members that differ are read again, up to 50 s later. | One verdict for both: slowness would hide data loss. |
| How do joins continue for an hour? | A new group replaces the oldest. Old groups stay open and are read at the end. | Fixed groups: joins would end once every device is a member, and each read would take longer than the last. |
| What may a lost disk take? | Only that device's writes since its backup that were not known to be replicated. | Excusing all of its writes: `replicated` would go unchecked. |
| How is the gate probed? | A joiner writes every 100 ms without reading its status, and some joins are stalled. | Waiting for `WRITABLE`: it tests the status, not the gate. |

## Not covered

- A removal concurrent with a join, a second lost disk before a heal, and the loss of an active founder's disk.
- fsync, wrong clocks, full disks, cloned disks and DROP TABLE.
- Direct connections between devices: members reach each other only through relays here.
