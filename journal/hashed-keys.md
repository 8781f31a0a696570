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
- An update that is later than its row's concurrent deletion keeps the record, and so the key. A newer delete would remove both, but also an offline device's insert of that key.
- Only the most senior admin erases keys without a purge. Another device could have been demoted, and would then report an unsent write that its app never made.
