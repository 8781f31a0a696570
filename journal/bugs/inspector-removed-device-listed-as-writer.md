# The inspector listed a removed device as a writer

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** It also listed a revoked invitation as open.
- **Cause:** A removed device keeps the membership from before its removal.
- **Fix:** Its page shows neither list. The confirmation of a removal mentions the invitations.
- **Test:** `InspectorTest#removedDeviceShowsNoOutdatedMembership`.
- **Cost:** None.
