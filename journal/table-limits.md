# Limits of tables and files that are no bugs

The developers listed these as possible bugs. Each is unavoidable or breaks no promise, and the manual states it.

| Behavior | Reason | Test |
| --- | --- | --- |
| Of two concurrent writes of a cell or inserts of a key, or a delete and an update, one stays only as its author's conflict. | Both were acknowledged offline, and all members must hold the same single row. The conflict is on the disk that acknowledged the value. | `LostValuePropertyTest` |
| Concurrent `n = n + 1` on a plain column counts once, and a counter wraps at 64 bits. | The first is such a pair of writes; a counter is the column type that adds. A merge cannot fail, and only wrapping is independent of the order. | `OpenLimitTest` |
| Only the literal 0 resets a counter. | An ORM writes both a reset and a decrement from 1 as `SET n = ?` with 0, so no rule can tell them apart. Two decrements must both count. | `LostValueTest` |
| The list has the oldest 10,000 conflicts. | It bounds one result. The others are stored, and appear as those are dismissed. | `OpenLimitTest` |
| A generated column whose expression fails for a merged value fails its reads. | The expression has no value, and SQLite fails alike after ADD COLUMN. The merge succeeds, other columns are readable, and an UPDATE repairs the row. | `OpenLimitTest` |
| A row that OR IGNORE or DO NOTHING skips can have a value for which SQLite would fail. | It is neither stored nor counted as changed, in either system. | `UpsertTest` |
| After a corrupt record and a restore of its author, a member can get a commit before one that its author had seen. | A merge gives the same rows in any order, and the earlier commit arrives when a holder connects. Waiting would withhold an acknowledged write forever if none does. | `LostRecordTest` |
| Other writes wait for an open transaction. | Transactions of a device are serializable, and the manual promises that a write "fails with `BUSY` after it has waited 30 s for the write lock". | `GroupLockTest` |
| Outside Linux, only the timeout of 30 s bounds the temporary files of a sort. | The limit was only ever promised "on Linux only", because SQLite reports no size for them. A disk that they fill fails writes with the retryable `STORAGE_FULL`, and loses none. | `LimitsTest` |
| The SQL compiler and the page caches of temporary tables have no memory budget. | The promised budget is for "values that a statement holds at once". The limits on tokens and nesting bound the rest. | `LimitsTest` |
