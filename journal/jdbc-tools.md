# JDBC tools

Flyway, Liquibase and jOOQ's generator failed on missing metadata, and an idle ORM transaction blocked all writes.

**Schema.** SQLite's own PRAGMAs describe the storage, with internal tables and without NOT NULL or UNIQUE. So the driver
replaces them, and `sqlite_schema`, by subqueries over a JSON literal from the catalog, and the SQL guard still applies.
In the first run three of five tools passed. Liquibase also needed `ResultSet.setFetchSize`, and jOOQ a reserved name as
text in an `IN` list. Definitions keep the strict rule for such lists, because all releases must agree on their validity.
jOOQ then needed `index_xinfo`. Liquibase's `addColumn` needed [table rebuilds](migrations.md) and REINDEX.

**Read transactions.** Reading the latest state without a lock would lose updates. SQLite's rule, which fails the first
write after any other commit, would make each synced row fail a transaction. Neither was built. A transaction pins one
state, and its first write repeats its queries under the lock, if there was a commit since. Only a changed result fails.
