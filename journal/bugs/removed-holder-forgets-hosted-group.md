# A removed holder erases the last copy of a write in a hosted group

- **Found by:** a model that tested the core independently.
- **Symptom:** Away from the hosts, a former member forgets the group because a writer holds its commits. That writer is
  removed before it reaches a host, and may forget the group too. The commits were never `replicated`.
- **Cause:** With hosts, `ForgetCheck` looks only at a former member's own commits.
- **Fix:** A former member also refuses while it holds another author's commit that it stored as a writer, until a host or a remaining writer
  answers that it has them all. It cannot know whether that author has been removed too, so it checks every author.
- **Test:** `KeyHandoverTest.removedAuthorAndRemovedHolderCannotBothForgetAHostedGroup`.
