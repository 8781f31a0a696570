# A host that was catching up sent deleted values to a reader

- **Found by:** simulator seed 9110817 (`NO_DELETED_VALUES`).
- **Symptom:** A reader had truncated its log before a corrupt snapshot. A new host, which held only a prefix of the log, sent it
  commits that its invitation excludes.
- **Cause:** [An earlier fix](reader-stalls-after-lost-snapshot.md) lets a peer without the deletions send its commits to such a
  reader, because they may be lost everywhere. The host did so although a connected member had named them.
- **Fix:** `DeletedValueFilter` waits while the tips of the connected peers meet the invitation's requirement.
- **Test:** `TruncatedReaderTest.hostThatIsCatchingUpWithholdsItsPrefixFromAReaderWithACorruptSnapshot`.
- **Cost:** The reader gets nothing from that peer until it has caught up. A host that reaches no holder of the deletions is still
  [a stale host](../deleted-values.md#what-no-rule-can-provide).
