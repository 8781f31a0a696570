# A departure reached a new member before that member's key grant

- **Found by:** a test of the [grants after a departure](departure-before-key-grant.md) without hosts.
- **Symptom:** The only holder of a lost author's `replicated` write left offline. A member that had joined meanwhile dialed it,
  stored the write, and could never decrypt it.
- **Cause:** The holder sent its log as soon as the caller had proved its membership. The caller ended the session before its
  admission had arrived, so the holder neither granted the key nor knew whom to dial.
- **Fix:** `DepartureDelay` also waits for the peer's admission.
- **Test:** `KeyHandoverTest#holderThatLeavesWithoutHostsGrantsTheKeyToANewMember`
- **Cost:** Such a departure waits for the peer's log up to that admission.
