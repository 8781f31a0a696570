# A drained host never ended a repair of attachments

- **Found by:** a fault test with real processes, which erased one host while it replaced another.
- **Symptom:** The drained host stored nothing but had one pending repair, so `fleet status` never settled.
- **Cause:** A sync with another owner ends when their digests agree, and an owner compares none with an unlisted host.
- **Fix:** On a host that no longer owns the group, such a sync becomes the handover.
- **Test:** `HostedAttachmentsTest.drainedHostDropsItsUnfinishedRepairOfAnotherOwner`.
- **Cost:** None.
