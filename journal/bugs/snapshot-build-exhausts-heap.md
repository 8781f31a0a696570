# A snapshot build exhausted the heap during a long transaction

- **Found by:** a model that tested sync independently.
- **Symptom:** `OutOfMemoryError` in a group that was larger than the heap.
- **Cause:** The build queued its chunks for the group's executor without a bound.
- **Fix:** The build waits while 8 MiB are queued.
- **Test:** `ChunkQueueTest`.
- **Cost:** The build keeps its background thread meanwhile.
