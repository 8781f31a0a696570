# The command line: one code path, and its start time

## With and without a running node

A data directory has one holder. Commands on the Java API alone could not run beside a node, which is when
a user invites someone. Commands on HTTP alone would need a daemon for `create`. Both would be every
command twice. So a command always speaks HTTP, and serves the API to itself if no node is running. Only
`join`, [for its start time](process-start.md), and `import` use the Java API: an upload has a size limit, and would miss a write-ahead log.

The node publishes its URL in a file that it keeps locked. Without the lock, the file of a killed node would
send the token to whichever program has that port now.

## Start time

Medians of 5 alternating runs, with ranges, in seconds. The 8-core machine had a load of about 20, so wall
times are inflated and noisy.

| JVM options | `node`: wall to `ready` | `node`: CPU | `status`: wall | `status`: CPU |
| --- | --- | --- | --- | --- |
| None | 2.8 (2.3-3.8) | 4.1 (3.2-4.6) | 3.7 (2.3-4.1) | 4.1 (3.6-4.8) |
| Class data sharing archive | 2.6 (2.1-3.0) | 3.3 (3.3-3.7) | 2.8 (2.6-3.2) | 3.8 (3.3-4.4) |
| The archive, and C1 only | 1.9 (1.5-2.2) | 2.0 (1.7-2.0) | 2.0 (1.7-2.2) | 2.2 (1.7-2.2) |

The expectation was that the archive would remove most of the time. It supplies over 90% of the classes,
but its gain is within the noise. The launcher keeps it, and limits only the short commands to C1, because
servers need the optimizing compiler.

The class loading log showed a larger cost: picocli built the parser of every command by reflection. `Main`
now registers only the command that is named. With no JVM option, `node --version` went from 3.4 (3.0-3.5)
to 1.1 (0.9-1.2) CPU seconds.

## SQL files as people save them

Of 23 generated variants of one script, two succeeded without running anything: an empty file, and a file
with CR line ends, in which the leading `--` comment covers every statement. Both are now errors.
