# Each start needed space for the native libraries

- **Found by:** two models, which tested disk faults and earlier suspicions.
- **Symptom:** A device could not start on a full disk, and each killed process left a library in `java.io.tmpdir` until
  that was full.
- **Cause:** The loaders of SQLite and zstd extract their libraries at each start.
- **Fix:** On Linux, the device keeps them in `native/`, and writes them only if they differ from those in the jars.
- **Test:** `NativeLibraryExtractionTest`.
- **Cost:** About 2 MB in the data directory.
- **Limits:** Other systems, and data directories that allow no execution, still use `java.io.tmpdir`.
