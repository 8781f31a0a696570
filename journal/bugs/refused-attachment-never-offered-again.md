# A copy of a refused attachment's reference was never replicated

- **Found by:** a test with a small quota.
- **Symptom:** The member that copied the reference stayed unreplicated, although its author had the bytes and the hosts had room.
- **Cause:** The author had stopped offering it when its own row was deleted, and only its own commits resumed that.
- **Fix:** While a device stores such an attachment, it looks for the reference at its start and 500 ms after a change of rows.
- **Test:** `HostedAttachmentsTest.copyOfARefusedReferenceIsReplicatedOnceThereIsRoom`.
- **Cost:** A scan of the text columns after changes, until the attachment is erased.
