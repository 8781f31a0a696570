# One rejected task ended a listener

- **Found by:** a model that tested the clients independently.
- **Symptom:** After the app's executor had been full once, a watched query stayed stale.
- **Cause:** The queue stayed marked as scheduled.
- **Fix:** A rejected call is submitted again every 100 ms, until the subscription or the executor ends.
- **Test:** `ListenerTest#listenerOutlastsARejectionByTheAppsExecutor`.
- **Cost:** None.
