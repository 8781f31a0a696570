# Liquibase's addColumn lost offline writes to a table with a composite key

- **Found by:** A model that tested the clients and JDBC tools independently.
- **Symptom:** An offline insert stayed in `items_temporary`, and an update became a conflict.
- **Cause:** Liquibase lists the key in column order, which counted as another key.
- **Fix:** A permutation is the same key. The table keeps the source's order, in which its rows are encoded, and
  `ensureSchema` accepts either order for a rebuilt table.
- **Test:** `RebuildRecognitionTest#permutedKeyContinuesTheSource`.
- **Cost:** A foreign key without a column list follows the source's order.
