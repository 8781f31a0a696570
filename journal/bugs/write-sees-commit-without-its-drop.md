# A transaction saw a merged commit without its DROP

- **Found by:** a model that tested joins, the log and snapshots independently.
- **Symptom:** A write directly after a merge read the dropped rows, and its own row went into the dropped table.
- **Cause:** The merge applied the drop authorizations of the previous flush, so the drop counted as void until the next
  one.
- **Fix:** Each merge of an admin's commit or a snapshot reads the authorizations again.
- **Test:** `CallerIsolationTest.transactionDirectlyAfterAMergeSeesItsDrop`.
- **Cost:** None.
