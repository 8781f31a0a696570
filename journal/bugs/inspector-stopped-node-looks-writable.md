# A stopped node looked writable in the inspector

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** The status was unchanged, and the error was off screen.
- **Cause:** The notice appeared only for a slow response.
- **Fix:** A failed request shows it too, and both clear the status.
- **Test:** `InspectorTest#stoppedNodeGetsTheNoticeAndNoState`.
- **Cost:** None.
