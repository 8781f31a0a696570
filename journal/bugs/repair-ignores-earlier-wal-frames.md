# A damaged WAL frame lost writes that earlier frames still held

- **Found by:** a model that tested sync independently, with random damage.
- **Symptom:** After a zeroed sector in the last commit's frames, earlier unsent writes were missing.
- **Cause:** Those frames replace the pages with the latest log records and rows, and the repair read only the last state of each page.
- **Fix:** The search for the device's signed entries also reads every frame of the WAL.
- **Test:** `DamagedWalTest.earlierFramesRestoreTheCommitsOnDestroyedPages`.
- **Cost:** Each repair of a WAL scans it and the file once more.
