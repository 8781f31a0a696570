# The inspector created a group or an invitation twice

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** Two submissions to a paused node both ran.
- **Cause:** Only a double click was suppressed.
- **Fix:** The form's button is disabled until its request ends.
- **Test:** `InspectorTest#pendingCreationIsNotSubmittedAgain`.
- **Cost:** None.
