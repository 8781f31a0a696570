# Without hosts, demoted and removed holders erased an attachment's last copy

- **Found by:** a test with real processes.
- **Symptom:** Both holders were demoted and called `forget(false)`, or were removed through their account and erased the group. The row stayed, and no machine had the bytes.
- **Cause:** Only a writer counted an attachment as pending, and both erasures asked only for pending ones.
- **Fix:** A demoted writer still uploads. A removed one regards each attachment that no fleet has confirmed as a last copy, because its other holder can have been removed too.
- **Test:** `AttachmentsTest`, and `AccountRemovalTest.removedDeviceWithoutHostsKeepsItsCopyOfAnAttachment`.
- **Cost:** A removal through the account does not erase a group without hosts from a device that stores one of its attachments.
