# A full cache evicted the claims of a member's unfinished upload

- **Found by:** the simulator, in 4 of 91 runs with attachments.
- **Symptom:** Without hosts, a device reported `replicated` while the second copy had no claim, so a sweep could have erased it.
- **Cause:** The cache took every partial file for a download, and deleted it with its markers between the offer and the first segment.
- **Fix:** A partial file with a claim is not evicted unless hosts have it.
- **Test:** `AttachmentFileTest.cacheEvictsAnUnfinishedDownloadButNoClaimedUpload`, and `REPLICATED_COVERS_ATTACHMENTS`.
- **Cost:** An abandoned upload stays until its sweep.
