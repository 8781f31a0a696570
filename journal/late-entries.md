# Commits that arrive after their author's removal

## Problem

A machine cannot tell whether a removed device wrote a commit before or after it learned of the removal. Undoing
commits would break convergence, and accepting all of them would make removal meaningless.

## Vouching

A host or writer that forwards such a commit vouches for it. A signed vouching record was considered, but adds
nothing: the connection is authenticated, and a writer could write the same rows itself.

## What a refusal does

| Option | Result |
| --- | --- |
| Close the stream (first version) | A demoted writer with one unsent commit reconnects every 5 s and never stays in sync. Its departure is never delivered. An admin past the quota cannot remove the member that filled it. |
| The sender filters its own log | It cannot know whether another writer has vouched in the meantime. |
| Skip the commit, keep the session, confirm nothing further | Chosen. Control records and other authors' commits flow in both directions. The unconfirmed position makes the next session offer the commit again, so a promotion or a new invitation needs no extra state. |

Skipping gives up causal closure for that commit. Merging is commutative, so the rows are still right. Past the quota
an invitation is refused too, because a joiner must get everything that its inviter had.

## A reader that holds a refused commit

Rows cannot be unmerged, so the reader rebuilds. Joining again would need its invitation's donors, which may be gone.
It instead keeps its control records, erases commits and tables, and syncs like a restored disk. Group deletion uses
the same erasure.

A reader between a writer that accepted the commit and a machine that did not would erase in a loop. It therefore
erases once per refused entry. A device whose own commits are refused never erases.

The first version erased as soon as the refusing peer had the reader's own entries. Commits of other writers that the
reader had confirmed could then still be in flight. It now erases only when the peer holds its whole log, apart from
the refused entries.

## A drop by a former admin

Refusing it, like a former writer's commit, was rejected. The author stays a writer, so every later commit of its
chain would be acknowledged and never replicate. A rule based on what the author had seen fails too, because a modified
client can pose as a restored backup. Little is lost: any writer can delete every row, or sign a snapshot without the
table.
