# A member that was invited again lost its membership after a restore

- **Found by:** a script that removes a member, invites it again, and restores a backup from before the removal.
- **Symptom:** The device's id was a writer on every machine, but the restored device refused writes until an admin confirmed its new key.
- **Cause:** The device links its new key to the grant in its backup, which the removal had revoked, so the link was unconfirmed. It switched
  to that key as soon as its log held the removal, before the later admission arrived, and a key was linked only once.
- **Fix:** The device switches to an unconfirmed key only after a peer's removal notice, and links the key again when its old key gets a new grant.
  A peer that lacks the later admission can still send such a notice. The device then probes under its new key; a peer that knows the admission
  answers with its grant (`relink_grant`), and stores the link that the device signs for it. The record has the format of any other key link.
  The property test found a third cause: a device that saw itself removed closed each session at the first refused commit, so it never read an
  admission that lay more than one batch later. It now reads to the end of the peer's log first.
- **Test:** `ReadmittedRestorePropertyTest`, with one to three removals, any backup, and a peer that misses an admission. All 24 seeds failed before
  the fix, 4 of 10 without its last part, and none of 40 with it.
- **Cost:** Each holder of the old key can link a key to the new grant, but such a holder is a member already. Peers on commit 42a1f311 do not answer
  with a grant, so a device that one of them has sent a stale notice waits for an upgraded peer or an admin.
