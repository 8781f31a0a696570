# A retry in the inspector doubled a write

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** A committed INSERT whose response was lost looked failed.
- **Cause:** The page sent no idempotency key.
- **Fix:** It keeps one key for a statement until that is acknowledged, and says when the outcome is unknown.
- **Test:** `InspectorTest#writeWhoseResponseWasLostIsNotRepeated`.
- **Cost:** The device stores a key and a result for each such write.
