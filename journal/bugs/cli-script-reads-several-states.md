# A script of queries read several states

- **Found by:** a model that tested the clients independently.
- **Symptom:** Two SELECTs of balances in one script did not sum to 0 during transfers.
- **Cause:** `SqlRunner` made a transaction only of a script that may write.
- **Fix:** Every script of several statements is one transaction. Readers and removed devices may run a batch of
  queries.
- **Test:** `UserCommandsTest#scriptOfQueriesIsOneTransactionAlsoOnAReader`.
- **Cost:** Such a script has the result limit of a transaction.
