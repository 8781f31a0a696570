# Limits of migrations and drops

A model that compared the documents with the code listed these as bugs. The first and the third are still open, with the marked tests
`#writeThatMissesAnUpdateOfAllRowsIsConvertedOrListed` and `#rebuildUndoesNoConcurrentRename`. The manual has stated the others since their release. The tests are in
`ConcurrentMigrationTest` unless another class is named.

| Behaviour | Reason | Test |
| --- | --- | --- |
| A migration's UPDATE does not convert a concurrent write. | The result is that of the serial order with the write last, and equals what an old app version stores while online. Nothing tells a change of unit from an ordinary UPDATE of all rows. | `#updateConvertsNoWriteOfAnOldVersion` |
| After a change of the key, or a rebuild over several transactions, concurrent inserts stay in the dropped table. | The copy is a table of its own, which members may already have edited, and only the app can compute a late row's new key. Every concurrent write is readable or listed. | `#rebuildOverSeveralTransactionsReportsEachConcurrentWrite` |
| A later rebuild replaces the name that a different, concurrent migration has given. | Both authors have committed a name, and may have defined indexes and views with it, so one must lose. No value is lost, and each app keeps its name through `ensureSchema`. | `#laterOfTwoDifferentMigrationsNamesTheColumn` |
| A merged delete runs no action of a local foreign key. | A merged delete is not final: a concurrent insert with a later version returns the parent. A cascade would destroy the only copy of a row, depending on arrival order. Replicated children also become orphans. | `#localChildOutlastsAMergedDelete` |
| A writer's rebuild drops indexes and triggers. | Any member can be the first to run a new app version. A writer can already change every row. | `#rebuildDropsAnIndexWithoutAnAdmin` |
| A rebuild copies at most 100,000 rows. | Until its DROP, the copy is an ordinary INSERT, whose limit bounds the heap. The refusal changes nothing. RENAME and DROP COLUMN have no such limit. | `LimitsTest` |
| A drop that is voided after 30 days leaves its table empty. | A demotion can arrive after any delay, so only keeping the rows forever could restore them, and then no dropped table would ever leave a device. | `FormerAdminTest#droppedRowsReachAJoinerAndArePurgedAfterTheirRetention` |
