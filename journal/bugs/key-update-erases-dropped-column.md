# An update of a key erased a dropped column

- **Found by:** a model that tested the clients and migrations independently.
- **Symptom:** An old app version read NULL in its column after a newer one had changed the key of the row.
- **Cause:** The update replicates as a delete and an insert, which had only the columns of its author.
- **Fix:** The insert also gets the values of the dropped columns from the former state.
- **Test:** `MigratedValueTest#updateOfAKeyKeepsDroppedColumns`.
- **Cost:** Those values are sent again, and count toward the limits of the transaction.
