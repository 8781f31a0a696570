# A snapshot upload delayed the device's next write

- **Found by:** the simulator, with seed 8003986 on commit 865af5d7 (`TIMELY_CONVERGENCE`).
- **Symptom:** A write of 10 KB took 11 s to reach a connected host.
- **Cause:** The device was uploading an optional snapshot, whose chunks filled the stream's queue of over 256 KiB. The write
  waited behind them, at 17 KB/s.
- **Fix:** Such a chunk is queued only when the session sends the rest of the queue within half a round trip.
- **Test:** `SlowMemberTest.snapshotUploadDoesNotDelayAWriteOnASlowUplink`.
- **Cost:** The group's thread wakes for each chunk, not for every second one. A write can still wait for one chunk.
