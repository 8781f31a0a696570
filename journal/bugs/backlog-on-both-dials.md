# An author sends its backlog on both of two crossing dials

- **Found by:** a trace of `StalledGroupTest`'s backlog of 3.6 s, which converged after 15.3 s.
- **Symptom:** the receiver got every commit twice, on a link that had room for one copy.
- **Cause:** each end saw the other's dial first, and took that session for the only one. The author sent unasked on one, and the receiver requested on the other.
- **Fix:** for one round trip, a session counts as the secondary one if this machine's own unanswered dial would replace it. That heal now takes 8.7 s.
- **Test:** `BacklogPullTest.authorSendsItsBacklogOnceToAPeerThatItHasDialedToo`, which received 776 KB for 400 KB.
- **Cost:** if only the smaller id can dial, a backlog of over 32 KiB from one author starts a round trip later.
