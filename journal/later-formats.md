# A false claim of a later format

## Problem

An item of an unknown format [blocks all later items and the gate](snapshot-installation.md#one-path-with-the-key-first), and an
unknown control record stops admissions. No machine can tell such an item from random bytes. So any member, even a reader,
could stop a group for good, and its removal changed nothing.

## Options

Only the last one was built.

| Option | Assessment |
| --- | --- |
| Discard a removed author's unknown items | Loses a genuine write of a member that had upgraded first. |
| The removal says that its author could not read them | Misses a member that leaves by itself, and an item that arrives after the removal. |
| Each writer declares that it cannot read them | Exact, but one absent writer keeps the group stopped. |
| **Skip them while their author is removed** | Chosen. It is a function of the log, and needs no new record. |

A skipped commit stays in the log and is forwarded, and so do its author's later commits, which are skipped too. A snapshot's
frontier ends before them, so a joiner receives them as entries, and an upgrade applies them.

Two signs show that a present member has read such a commit, which is then genuine and blocks again:

- An invitation counts it. An inviter counts only the commits whose format it knows.
- A later commit has rows of a table that no applied commit defines.

Without either sign, a device that has not upgraded shows the later commits without the skipped ones, as it does
without a [refused commit](late-entries.md).

A snapshot also stands for other authors' commits, so it is never skipped. If its author is removed, the device
[replaces it by those commits](table-repair.md#a-signed-snapshot-with-wrong-rows).

A commit under a key that no member holds was a sibling. It had stopped blocking the gate after its author's removal, but still
prevented every snapshot, and so each join that needs one. Snapshots and invitations now omit it in the same way.

Seed 814654 showed that the waiting commits were applied if the blocking item had become corrupt. It now blocks until its repair.

## What remains

A snapshot whose frontier names a commit that nobody wrote cannot be replaced. It looks exactly like the last copy of a
restored device's write.
