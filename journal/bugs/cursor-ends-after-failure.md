# A cursor reported its end after a failure

- **Found by:** a model that read the code while it tested the clients independently.
- **Symptom:** A caller that repeated `readRow` after a retryable `BUSY` got null, and so an incomplete result.
- **Cause:** The failed statement was discarded, which looked like the end.
- **Fix:** Later reads throw.
- **Test:** `StreamingTest#cursorDoesNotReportItsEndAfterAFailure`.
- **Cost:** None.
