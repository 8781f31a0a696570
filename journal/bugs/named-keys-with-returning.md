# Named generated keys broke a statement with RETURNING

- **Found by:** a model that tested the clients independently.
- **Symptom:** `prepareStatement(sql, keyColumns)` gave a syntax error if `sql` had a RETURNING clause or was a query.
- **Cause:** The driver always appended a RETURNING clause.
- **Fix:** It extends an existing clause, and splits each row into result and keys. A query ignores `keyColumns`.
- **Test:** `JdbcTest.namedKeysAreSeparateFromTheRowsOfAReturningClause`.
- **Cost:** This overload reports an unsupported statement when it is prepared.
