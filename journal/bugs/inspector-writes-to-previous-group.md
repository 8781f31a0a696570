# The inspector wrote to the previous group

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** While the node was paused, a write after a click on another group went to the first one, and showed no
  outcome.
- **Cause:** The page switched only after a refresh, and dropped the result of a replaced write.
- **Fix:** The click hides the panels at once. A notice reports the outcome of a replaced write.
- **Test:** `InspectorTest#clickOnAnotherGroupBlocksThePanelAndAnEarlierWriteReportsItsOutcome`.
- **Cost:** None.
