# A device whose removal became void never sent its departure

- **Found by:** the simulator, in seed 7006212.
- **Symptom:** The device stayed a member for the others, and a peer with a session to it was never `caught_up`.
- **Cause:** With an unreplicated key, a departure waited for the catch-up, but such a device receives nothing.
- **Fix:** It does not wait.
- **Test:** `ConcurrentRemovalTest#targetWithAnUnreplicatedKeyDeliversItsDepartureAfterAVoidRemoval`
- **Cost:** It grants its key only to the members that it knows.
