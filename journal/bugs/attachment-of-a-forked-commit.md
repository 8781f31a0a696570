# A restored disk image lost its new attachment

- **Found by:** a test with real processes.
- **Symptom:** The author reported `replicated`, and every other member got `ATTACHMENT_ERASED`.
- **Cause:** A claim names a commit by its author and sequence. The fork reused a sequence that an erased checkpoint covered.
- **Fix:** An erasure is final for an author only if its own sweep agrees, or no row refers to the attachment. A device that knows of a clone claims a sequence above all its commits.
- **Test:** `HostedAttachmentsTest.restoredDiskImageKeepsAnAttachmentWhoseCommitReusesAnErasedSequence`.
- **Cost:** Such an attachment stays until a commit with that sequence is erased, which never happens if the device has changed its key before.
