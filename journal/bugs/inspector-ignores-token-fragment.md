# The inspector ignored a token that was added to its address

- **Found by:** a model that tested the inspector in a browser.
- **Symptom:** The page did not sign in, and the token stayed visible.
- **Cause:** A changed fragment does not reload the page.
- **Fix:** The page handles `hashchange`.
- **Test:** `InspectorTest#tokenThatIsAddedToAnOpenPageSignsIn`.
- **Cost:** None.
