# A purge erased an attachment whose reference was in a primary key

- **Found by:** a test with real processes that kept references in a link table, `PRIMARY KEY (album, photo)`.
- **Symptom:** The row stayed, and every read of its attachment failed with `ATTACHMENT_ERASED`. An export omitted the attachment.
- **Cause:** A key cannot have the type `TEXT ATTACHMENT`, but can be plain `TEXT`. Checkpoints, exports and claims looked for references in the values of a row only.
- **Fix:** All three also read the key. A deleted row's key does not count, unless a migration's DELETE can still be undone.
- **Test:** `AttachmentsTest.referenceInAPrimaryKeyCountsUntilItsRowIsDeleted`.
