# A search failed permanently during a join

- **Found by:** a model that tested the clients independently.
- **Symptom:** `search('apples')` gave "no such function" instead of `NOT_YET_SYNCED`, and could not be watched.
- **Cause:** The guard took a search index that had not arrived for a forbidden function.
- **Fix:** It reports "no such table".
- **Test:** `ListenerTest#searchOfAJoinerIsRetryableAndCanBeWatched`.
- **Cost:** None.
