# A repair delivered part of a transaction

- **Found by:** a model that tested the operator's tools independently, with random damage.
- **Symptom:** After damage to an unsent commit and to one of its rows, every member got the transaction's other rows.
- **Cause:** Only the commit said which rows belong together.
- **Fix:** A transaction with several changes also stores a manifest of their keys and versions, on other pages than the
  log. The salvage withholds each transaction that lacks a change, until no further one loses a change that way. Their
  readable values become conflicts.
- **Test:** `TableRepairTest.transactionWithALostCommitAndALostRowIsNotDeliveredInPart` and the four tests after it.
- **Cost:** Two more pages per such commit, and the size of its keys. A later commit deletes those that are replicated,
  or older than 16 MiB. A salvage reads the tables twice.
- **Failed attempts:** A model that tested the fix found that a single pass split later transactions, and that the manifest of a
  replicated transaction, which stayed until the next one, caused false conflicts.
- **Rejected:** Withholding every transaction without a commit would lose intact writes. A row count per version cannot
  tell a destroyed change from an overwritten one.
- **Without manifests:** If a page of them is unreadable, the salvage groups the device's changes by version (`UnlistedTransactions`). A version is incomplete if more metadata
  records than intact rows have it. It does not do so otherwise, because a replicated transaction has no manifest either.
- **Open:** `transactionWithADestroyedManifestAndTombstoneIsNotDeliveredInPart` and
  `transactionOfAnEarlierReleaseIsNotDeliveredInPart` are marked as expected to fail.
- **Limits:** A later commit that survives has what it computed
  from the withheld one, as a counter's running total does.
