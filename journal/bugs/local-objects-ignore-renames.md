# Local objects and search indexes blocked or missed a rename

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** A local view failed after a merged rename of its table. Liquibase's changes, which start with a rename,
  were refused on a table with a local view, a local index or an FTS5 index. A rebuild without an indexed column left an
  unusable search.
- **Cause:** Local definitions kept their text, and a search index that awaited its next build counted as invalid.
- **Fix:** `LocalReferences` applies each change of names to the local schema, except in a replay. RENAME TO keeps a
  search index, and a rebuild drops one that loses a column.
- **Test:** `RenameReferenceTest#localViewFollowsTheRenameOfAReplicatedTable`,
  `RebuildRecognitionTest#rebuildThatStartsWithARenameKeepsSearchesAndLocalObjects` and
  `#rebuildDropsASearchWithItsColumn`.
- **Cost:** None.
