# An offline admin erased its removal of the only other member

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** Without hosts, an offline admin removed the other member, deleted the group and passed `forget(false)`. That member
  stayed `WRITABLE`.
- **Cause:** A device without peers had nothing to send, and its peers were listed after the unsent removal.
- **Fix:** A removal that no other machine ever stored counts as unsent until its target has closed the stream of its notice, or has
  sent a probe.
- **Test:** `ForgetRefusalTest#offlineRemovalOfTheOnlyOtherMemberCountsAsUnsent`
- **Cost:** If the removed device never connects again, the admin needs `forget(true)`. Like every removed member, it keeps its rows.
- **First version:** A model that tested the fix found that it also waited for a device that had announced its own erasure
  (`ForgetRefusalTest#removalOfADeviceThatHasForgottenTheGroupNeedsNoNotice`).
