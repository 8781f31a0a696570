# A query during a view's commit missed that view's limit

- **Found by:** the developers, by reading.
- **Symptom:** A query could run a new, costly view without its lower length limit, and so for a very long time.
- **Cause:** The query was checked against the catalog that was published before the commit.
- **Fix:** A query pins its state first. If the writer has other views than the published catalog, the query loads the
  catalog from that state.
- **Test:** `SqlGuardTest.queryDuringTheCommitOfAViewHasItsLimit`.
- **Cost:** One more statement per query, and a load of the catalog per query while a change of a view or an index is
  uncommitted.
