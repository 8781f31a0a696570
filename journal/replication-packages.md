# The packages of replication

## Problem

`replication/sync` had grown to 75 classes, and 55 of them took a `SyncContext` with about 35 members. Any class could reach any
other, so no constructor said what its class used, and one engine branched between host and device throughout.

## Options

| Option | Assessment |
| --- | --- |
| Rewrite the package | The simulator has taught it hundreds of rules, and a seed's history changes with any of them. A rewrite could not be told from a regression. |
| Split the context into several smaller ones | Keeps the constructors short, but still hides the dependencies. |
| **Give each class exactly the parts that it uses** | Chosen. The loose fields became `EventLoop`, `ChannelTable`, `SessionTable`, `DialTable` and `DialBackoff`. |

Four upward references became interfaces or functions: a channel's reports to the engine, the start of a session, messages that
concern the whole group, and the parked requests that keep a host connected. `ArchitectureTest` now forbids a package cycle.

The change has no effect on behavior: seeds 1-24 gave the same trace hash, which covers the time and content of every disk commit,
before and after.

## Cost

Constructors are long. `StateExchange` takes 13 arguments, `HostTopology` 12 and `Session` 11. That coupling existed before; it marks the classes to simplify next.
