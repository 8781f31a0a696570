# Entry ids, ancestry and frontiers

## Problem

A phone restored from a backup cannot know, offline, that it once wrote sequence 9, and it must still
accept a write. Two different entries then share `(author, 9)`. A version vector would treat them as
one and drop a write. Snapshots make it harder: a machine that joined from one holds the effects of
entries whose ids it has never seen.

## Options

These were compared on paper; only the last was built. Sizes are computed, not measured.

| Option | Why not |
| --- | --- |
| Version vector | Loses one branch of a fork. |
| A new author id at each process start | No forks, but 30,000 app opens leave 30,000 frontier elements (about 2 MB), and a cloned running VM still forks. |
| A hash DAG in which each entry names all heads | Every commit pays 32 bytes per concurrent writer, and finding the difference takes several round trips or Bloom filters. |
| Snapshots that list every covered id | Makes ancestry provable, but 8 bytes for each of 44,000 one-row commits add 350 KB to a 20,000-row join, and join time would follow history again. |
| **A hash chain per author, with branches** | Chosen. |

## Decision

- An id is `(author, chain, sequence, hash)`. An entry names its author's previous tips, so the first
  write after a fork was noticed merges both branches.
- **Each author has two chains**, one for commits and one for control records. With one chain, the
  control records that a joiner receives beside a snapshot would sit at unprovable positions inside it.
  With two, every machine holds every control chain whole, and a snapshot's control tips prove that
  none was withheld.
- `Ancestry` keeps one record per *branch* (a linear run) in memory and the hashes on disk. "What does
  this peer hold?" is one sequence per branch (`Coverage`), so the common case costs what a version
  vector costs. A new entry needs no disk read, because its sequence is past its branch's end.
- The id's hash covers the signature. Without that, a forwarder could damage the signature of an entry
  inside a run; the receiver would accept the run by its last signature, and later forward an entry
  that nobody else accepts. The author can still do this to its own entries, so the one-signature
  shortcut is used only for runs from a host, and hosts check every entry from a device.
- Control records that precede a snapshot are *staged*, and enter the log in one store commit with
  it. We first considered letting the control log run ahead freely. Then a member could hold an
  invitation's record without the inviter's data, and admit a joiner to an incomplete group.

## Cost that remains

A machine that joined from a snapshot cannot prove that an older tip of a stale peer is inside the
snapshot. The peer then resends that author's entries, and the old tip stays in the frontier. This is
safe, happens at most once per pair, and never involves a host that holds all entries. Treating such a
tip as covered would lose the writes of a restored phone whose fork is shorter than the snapshot's chain.
