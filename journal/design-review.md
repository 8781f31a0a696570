# Design review

A model that wrote none of the code looked for logic written twice, files with several jobs, internal types in
the public API, code that a chosen library provides, and dead code. It read all 668 main Java files of commit
`6732ad9`. Tests and `.proto` files were only searched. The same model wrote the fixes below, and neither they
nor later commits have had a second review.

A clone detector reported 314 pairs, 311 of them equal only in shape. The 60 largest were option declarations,
`.proto` fields and JDBC accessors. An earlier review relied on such a search and read about 100 files; most
duplicates below are too short or too differently written for a search to find.

## Fixed

| Kind | Finding | Now |
| --- | --- | --- |
| Public API | The constructor of `jdbc.GroupDataSource` exposed the internal `GroupEngine`. | `internal.jdbc` |
| Public API | The server and the CLI imported file helpers from the client's `internal` package. | `core.files` |
| Wrong module | The user commands took their HTTP client from the test rig. | `server.node.ApiClient` |
| Wrong module | `node`, `host` and `relay` had their base class and options in the test rig. | `server.command` |
| Several jobs | `GroupDatabase` also held a statement cache, the key-value SQL and erasure. | `StatementCache`, `KeyValueTable`, `DataEraser` |
| Several jobs | `Replica` also decided who may write, and ran the commit loop. | `WritePermissions`, `CommitLoop` |
| Several jobs | `HostService` also defined meters. | `MaintenanceMeters` |
| Several jobs | `TokenStream` also validated tokens. | `TokenGuard` |
| Several jobs | `SqlRunner` also printed results; `TerminalText` also drew QR codes. | `ResultPrinter`; `TerminalQrCode` |
| Duplicate | Unwrapping a `CompletionException`, six times | `Futures` |
| Duplicate | Daemon threads, their factories and pools | `DaemonThreads` |
| Duplicate | Closing resources in reverse order, four times | `ResourceStack` |
| Duplicate | The production environment, three times; a cancellation, a clock read and a key bound, twice each | `Environment.forProduction`; `Cancellable.forAction`, `EventLoops.getNowMillis`, `GroupStore.END_KEY` |
| Duplicate | `--proxy`, three times; `--metrics`, twice | `ProxyOption`; `MetricsOption` |
| Duplicate | The shell skipped SQL comments with its own regular expression. | Removed |
| Duplicate | Decoding a row key, and two predicates on row states | `KeyedRow.fromEncodedKey`, `Base.hasOrderedVersions`, `RowState.isPlainInsert` |
| Duplicate | Bounded Zstandard decompression; the frame size check; the AES-GCM provider lookup | `tables.row.Compression`; `Connection.checkFrameSize`; `SymmetricKey.createCipher` |
| Duplicate | The version bits of a UUID | `Uuids` |
| Duplicate, rig | Link setup and hand-written option checks, five times each | `EmulatedMachine.configureLink`, `OptionChecks` |
| Duplicate, rig | A worker loop, a statement cache and a host's command line, twice each | `Tasks.runOnThreads`, `CachingConnection`, `LocalCluster.startHost` |
| Duplicate, rig | Three ways to compute percentiles | `Distribution`; no direct dependency on HdrHistogram |
| Library | Zigzag encoding | Protocol Buffers' functions |
| Names | Unrelated classes shared a name, such as `GroupState`, which once broke a build. | `ReplicaState`, `TextTokenizer`, `RelayRequestHandler`, `Sampling`, `ClusterFaultInjector`, `LinkFaults` |
| Javadoc | Links to missing or renamed members | Corrected; the compiler and the release build now check references. |
| Wrong help | `--lan-discovery` claimed to need `--listen`; `--proxy` of `host` and `fleet` named only SOCKS. | Corrected |

`ArchitectureTest` checks every public signature, that the server and the CLI use no internal class of the client,
and that user and server commands do not use the rig.

## Fixed in `replication.sync`

These were fixed after the review, and the result was not reviewed again.

- `Session` was split into `Session`, `StateExchange` and `SendPolicy`.
- The trust check, the writer check, the dial failure check, the filter of dialable members and the byte order each exist once.
- `topologyChanged` is private, and the listener that ignores all events has its own factory.

Two points were kept. `SyncContext` is the shared state of one single-threaded engine, so six plain values stay fields
that their producers assign. `isDue` both queries and starts the timer, so that no deadline can lack a wake-up.

## Kept on purpose

- The public `GroupState`, `Role`, `InvitationOptions` and `IssuedInvitation` repeat internal types, so that none of
  those is exposed.
- The history checker and the simulator compute expected results with their own code. An oracle that shared the
  product's code would share its defects.
- `SessionLiveness` and `LivenessMonitor` have the same intervals, but one counts a relay socket's bytes and
  the other adapts to a peer's frames, in modules that do not depend on each other.
- `BinaryWriter` and `BinaryReader` have their own varint loops: they also need fixed integers of any width, a
  reusable buffer and unchecked errors, which Protocol Buffers' streams would need a wrapper for.
- `IntegerCodec` computes a greatest common divisor itself, because the JDK's needs a `BigInteger` per value.
- `Row` and `JdbcResultSet` both look up a column by name, with the different exceptions that their contracts need.
- Two wrappers forward a `GroupStore`, with different overrides, and two test fixtures each have a
  one-assertion `assertWithin`.
- Metrics use the JDK's HTTP server for one route, while `node` uses Netty for streaming and backpressure.
- The virtual network shipped with the library, because `JoinWarmUp`, which was [later removed](phone-budget.md), ran a join on it.
