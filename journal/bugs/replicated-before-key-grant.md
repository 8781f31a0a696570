# A replicated write that nobody could decrypt

- **Found by** a model that tested membership independently.
- **Symptom.** An inviter rotated the key and wrote offline while members joined. It reconnected, reported `replicated` and lost its disk. Every member stayed in `AWAITING_KEY`.
- **Cause.** The status ignored an owed key grant. A host's confirmation could also arrive ahead of the admissions in its backlog.
- **Fix.** `Progress.isReplicated` is false while a grant is owed, and `forget(false)` refuses. A confirmation of own control records counts only once the confirming peer's log has arrived.
- **Test.** `ConfirmationValidityTest#replicatedWriteIsReadableByMembersThatJoinedBeforeAnOfflineRotation`
- **Cost.** `replicated` waits for the grant, up to 5 s, and after an own control record for the download of the backlog.
