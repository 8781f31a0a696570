# A host near the log's quota erased attachments before their retention period

- **Found by:** review.
- **Symptom:** An offline edit within the retention period could have got `ATTACHMENT_ERASED`.
- **Cause:** The early erasure of commits also stored that checkpoint's sweep. Devices keep their commits, but they evict attachments.
- **Fix:** An early erasure stores no sweep.
- **Test:** `HostedAttachmentsTest.erasureForTheQuotaKeepsADeletedAttachmentForItsRetentionPeriod`.
- **Cost:** Hosts that only ever erase early keep deleted attachments until a purge.
