# The inspector skipped a write, and replaced queries kept running

- **Found by:** manual use of the inspector through a proxy that drops responses.
- **Symptom:** After one lost response, the same DELETE typed later, after other writes, reported "Already committed" and ran nothing. Six replaced
  slow queries occupied the browser's connections, so a healthy node was reported as unreachable. Conflicts past the 500th were not shown, a reload
  selected another group, and a node without an address issued an invitation that nobody could redeem.
- **Cause:** The page kept an idempotency key per statement text until a response arrived. It ignored the response of a replaced query but did not
  abort the request, and the node noticed a disconnected client only when it had a row to send.
- **Fix:** A key is reused only by the next execution, and only if the text was not edited. A replaced request is aborted, and the node interrupts
  SQLite through the cancellation parameter of `Group.openCursor`. Conflicts are paged, the selected group is in `sessionStorage`, and
  `createInvitation` refuses an invitation without any address.
- **Test:** `InspectorTest`, in Chromium.
- **Cost:** A user who retries a write after running another statement executes it twice, as in any SQL console.
