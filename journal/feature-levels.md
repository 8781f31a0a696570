# Two releases in one group

## Problem

Each of the first three releases refused the others, because one version byte gated both the wire and the stored formats. An app update split a
family until every phone had it, and both halves reported `caught_up`.

## Decision

Wire features are negotiated per session and per pair of hosts. Stored formats follow a level per group, which a control record raises.
[The manual](../docs/releases.md) has the rules.

## Should commit 42a1f311 notice the level record?

| Option | For | Against |
| --- | --- | --- |
| A field that it ignores | An old device works until it meets a new item. A fleet that is rolled back still admits. | Every new format must stop an old device by itself; one that does not gives a false `caught_up`. When an old device stops depends on the data. |
| **An action that it does not know** | One guard for all formats: no `caught_up`, no snapshot, no key grant, no open gate. | An old host admits nobody to such a group. |
| The first, with a commit of an unknown kind | Old hosts keep admitting. | An old device then applies no later commit at all, and a second marker must survive snapshots. |

The second was built; the others were only reasoned about. Its cost to operators is met by `host --max-feature-level 1`, which keeps a fleet
able to return. A wrong first assumption: the old release ignores an unknown record once its author has been removed, so the guard would have
vanished with the raiser. A writer now repeats it.

## A new group without hosts

By the rule "all devices announce the level", a sole founder raises it at once, and the first person whom she invites from an older phone is
refused. No host can signal the state of a rollout there. So the level waits for a second device, or for a call that needs it. Waiting for every
open invitation to end was rejected: a group with a weekly invitation would never rise.

## The 90 days

Old devices write nothing that is dated, and a reader writes nothing at all, so absence cannot be a function of the log. Each machine keeps the day of its
latest sighting in the peer's cursor record, which the previous release preserves. One age for all outdated devices would have been smaller, but an
upgrade of one would then have delayed the expiry of another by 90 days. A device reports only real sightings: if it reported the day on which it
began to count, each new member would restart the period.

A group at the latest level pays one field of 3 to 7 bytes per stream and admission. A new hosted group pays one query and one record.

## What failed

- `SlowMemberTest.slowDownlinkReceivesABacklogThatManyPeersHold` failed once the opening message grew by two bytes. It had passed by luck: over 14 seeds, the
  old bytes took 37 to 117 s against a limit of 47.5 s, and the new ones 32 to 120 s. It now runs five seeds.
- The rig used to run its own classes on the other build's jars, which tested neither release. It now starts each build's own commands.

## Verification

`PreviousReleaseTest` and the mixed fault test run the real build of 42a1f311. The simulator's `MIXED_RELEASES` runs this code without features, so it tests
the negotiation and the level, not the old code.
