# Design review

A model that wrote none of the code looked for logic written twice, files with several jobs, internal types in
the public API, code that a chosen library provides, and dead code. It searched all Java sources for repeated
runs of six lines, equal method bodies and unreferenced methods, and read about 100 of 585 main files,
most of the largest among them. Tests were only searched, and the simulator, fault test and fleet benchmark
were barely read. Nearly all repeated runs were option declarations and `.proto` fields.

## Fixed

| Kind | Finding | Now |
| --- | --- | --- |
| Several jobs | `GroupDatabase` also held a statement cache, the key-value SQL and erasure. | `StatementCache`, `KeyValueTable`, `DataEraser` |
| Several jobs | `Replica` also decided who may write. | `WritePermissions` |
| Wrong module | `node`, `host` and `relay` had their base class and options in the test rig. | `server.command` |
| Duplicate | Three daemon thread factories; two pool constructions | `DaemonThreads` |
| Duplicate | Bounded Zstandard decompression of commits and of snapshots | `tables.row.Compression` |
| Duplicate | The frame size check of the real and the virtual transport | `Connection.checkFrameSize` |
| Duplicate | `--metrics` of host and relay; the AES-GCM provider lookup | `MetricsOption`; `SymmetricKey.createCipher` |
| Library | Zigzag encoding | Protocol Buffers' functions |
| Dead code | `TableRows.hasNoStates`, `ChildProcess.getLogFile` | Removed |
| Wrong help | `--lan-discovery` claimed to need `--listen`. | Corrected |

The public API exposes no internal type; `ArchitectureTest` checks every signature.

## Open

| Finding | Remedy |
| --- | --- |
| The user commands get their HTTP client, `DeviceClient`, from `rig.cluster`. | Move it beside `server.node`. |
| The server and CLI import `PrivateFiles` and `DataDirectory` from the client's `internal` package. | Move both to `core`. |
| `GroupState` names both a public enum and a replica's stored state, which has already broken a build. `Tokenizer`, `Choices` and `FaultInjector` also exist twice. | Rename the internal ones. |
| `HostService` assembles the host, and also serves fleet requests and defines gauges. | Extract a request handler. |
| Classes in `replication.sync` assign `SyncContext`'s fields directly, above all `topologyChanged`. | Give each change a method. |
| `SyncEngine` also holds the policy that delays control records. | Extract it. |
| `Replica` is the largest file, at over 400 lines, and has methods for hosts only and for devices only. | Two facades over one flush loop. |
| `SimulatedDevice` and `SimulatedHost` share eight identical lines; `FaultyStore` and `HostedGroup` both forward a `GroupStore`. | A shared base for each pair. |
| The shell's `StatementType` skips SQL comments with a regular expression, as `Tokenizer` does in code. | Needs a public method, because user commands may use only the Java API. |
| The storage benchmark uses HdrHistogram; other reports use the exact `Distribution`. | Choose one. |
| Unwrapping a `CompletionException` is written in `CommitReceipt` and `Tasks`, and `assertWithin` in two test fixtures. | Share each. |

## Kept on purpose

- `WorkerPools` builds its own pool, because the HTTP layer may not depend on `core`.
- `SessionLiveness` and `LivenessMonitor` have the same intervals, but one counts a relay socket's bytes and
  the other adapts to a peer's frames, in modules that do not depend on each other.
- The public `GroupState` and `Role` repeat internal enums, so that no internal type is exposed.
- `BinaryWriter` and `BinaryReader` have their own varint loops: they also need fixed integers of any width, a
  reusable buffer and unchecked errors, which Protocol Buffers' streams would need a wrapper for.
- The virtual network ships in `core`, because `JoinWarmUp` runs a join on it.
