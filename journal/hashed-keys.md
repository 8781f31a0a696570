# Hashed keys: a second history per table

## Problem

A tombstone must stay for ever, so that a device that returns after years revives nothing. Its key can be content, such as an email address. `PurgeTest` found it in every device's file after a purge.

Devices compare digests of their stored rows. So whether a tombstone is stored under its key or its hash must be a function of the commits that a device holds, in any order.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Hash every such tombstone when it is written | It changes the digests of 42a1f311, so each device would have to convert its file at the moment at which it learns of level 2. Every delete pays a hash. |
| Hash at the erasure of a checkpoint, in a new kind of snapshot row | Devices erase at different times, so digests, positions and chunks would have to be equal for both forms. |
| A commit moves the tombstone, and later deletes of that key follow it | Not commutative: a delete that arrives before a later insert moves, and one that arrives after it does not. |
| **A commit adds the tombstone to a second history, and a key has a record only if its state differs from that** | Both histories merge by the existing rule. Snapshots, digests, checksums and salvage need no new format, because a history without a definition was already possible. |

The commit names the plain key, so a connected device finds the row by a lookup, and the next checkpoint erases that commit. Only a snapshot brings a hash without its key. The device then hashes all keys of that table once.
An index from hashes to live keys would avoid that scan, at the cost of a hash and a record for each insert.

The hash is keyed by the table's id. A secret key would add nothing: each member needs it for each insert, and hosts see only ciphertext.

## Evidence

`ErasedKeyPropertyTest` compares each device with one that ignores these commits, after each of 150 random writes, syncs, snapshots and erasures under wrong clocks. It passes for 300 seeds.
The simulator has the feature `TEXT_KEYS`.

## Left out

- A table that a named migration reads keeps its keys, because the deletion of the derived rows starts from them.
- An update that is later than its row's concurrent deletion keeps the record, and so the key. See below.
- Only the most senior admin erases keys without a purge. Another device could have been demoted, and would then report an unsent write that its app never made.

## Why a purge leaves an update below a tombstone

Device A deletes a row, B updates it later without knowing that, and C, which has seen only the delete, inserts the key again while offline. In version order the row exists with B's value.
A device that has merged all three has dropped C's value of that column, and a device that has erased B's value lacks the other. So no erasure converges to a row that someone wrote.

| Option for the purge | Result |
| --- | --- |
| Delete the row again | It erases the value and the key. Tried by hand in `PurgeTest.keepsAnOfflineInsertOfARowThatWasUpdatedConcurrentlyWithItsDeletion`: C's acknowledged row is lost. An insert-if-absent is ordered at the delete that it saw, however late it is written. |
| Replace the value by a marker of the same version | On paper: C's row shows a NULL that nobody wrote, also in a NOT NULL column, and the key stays. |
| Delete it again once every writer has confirmed the update | On paper: safe, but it needs a new confirmation from each writer and a second checkpoint, and one unused device or former id prevents it. |
| **Keep it** | Chosen, because the others lose or falsify a write. An app that knows the key can insert and delete it. |
