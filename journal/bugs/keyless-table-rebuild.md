# A rebuild renumbered the rows of tables without a primary key

- **Found by:** a model that tested SQL statements and merges independently.
- **Symptom:** After a rebuild, the peers' changes to such a table never appeared, and each UPDATE failed and started
  another rebuild.
- **Cause:** VACUUM renumbers the rowids of a table without an index, and they are its hidden keys.
- **Fix:** Each such table has an empty partial index during the VACUUM. An open that finds another least or greatest rowid than
  the metadata's rebuilds the file from its log. A first version looked only for rowid 1 without metadata, and so missed an
  imported table that has that rowid.
- **Test:** `KeylessTableRebuildTest`.
- **Cost:** One query per such table at each open. Local tables that were already renumbered keep their new rowids.
