# A joiner kept its rows after it learned of the group's deletion

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** It was `REJECTED` with `GROUP_DELETED`, and still served the rows of its interrupted join.
- **Cause:** Only the deletion's record erased tables, and a rejected joiner never receives it.
- **Fix:** That rejection erases the tables, and the log unless it has own commits. A later join reverses it.
- **Test:** `FormerMemberTest.joinerErasesItsRowsWhenADonorReportsTheDeletion`
- **Cost:** After a void deletion, the joiner downloads everything again.
