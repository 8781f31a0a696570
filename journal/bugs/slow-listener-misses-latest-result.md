# A slow listener never got the latest large result

- **Found by:** a model that tested the clients independently.
- **Symptom:** After a listener had blocked for 18 s, its last result lacked two rows.
- **Cause:** The refresh waited for memory that its own undelivered result held, and nothing repeated it after `BUSY`.
- **Fix:** A query runs only after its previous result was delivered, and runs again 1 s after `BUSY`.
- **Test:** `ListenerTest#liveQueryComputesNoResultWhileItsListenerRuns`,
  `#liveQueryRunsAgainAfterItHasWaitedTooLongForMemory`.
- **Cost:** The query no longer overlaps its listener.
- **Alternatives:** Discarding the pending result before each refresh would starve the listener during continuous
  writes.
