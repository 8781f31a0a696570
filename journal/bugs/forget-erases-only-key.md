# `forget(false)` erased the only key of a stored write

- **Found by:** a model that tested the known issues independently.
- **Symptom:** After a mutual removal, no remaining member had the key of the loser's write. The loser reported no
  unreplicated commit and forgot the group, and the survivor reported no error.
- **Cause:** Any stored copy counted, and the status hid commits whose key no member holds.
- **Fix:** A former member finds its first commit whose key no member holds, by its removal notice and the records that
  it has delivered. From there on its commits count as unreplicated. Members report `KEY_UNAVAILABLE`.
- **Test:** `ConfirmationValidityTest#writeUnderAKeyThatNoMemberHoldsStaysUnreplicated`
- **Cost:** The error stays until the author joins again. It does not end `caught_up`, or any former member could block
  that for good. A removed device does not learn that the last holder of its key left after its removal.
