# A removed holder erases the last copy of a write in a hosted group (open)

- **Found by:** a model that tested the core independently.
- **Symptom:** Away from the hosts, a former member forgets the group because a writer holds its commits. That writer is
  removed before it reaches a host, and may forget the group too. The commits were never `replicated`.
- **Cause:** With hosts, `ForgetCheck` looks only at a former member's own commits.
- **Partial fix:** An author that has left [needs a majority of the hosts](key-holder-leaves-through-minority.md) to forget
  the group. No fix was attempted for an author that was removed.
- **Test:** `KeyHandoverTest.removedAuthorAndRemovedHolderCannotBothForgetAHostedGroup`, expected to fail.
