# A host that started on a full disk exited with the wrong code

- **Found by:** a model that read the code. It was reproduced with real processes on a small tmpfs.
- **Symptom:** The host exited with 1 instead of the retryable 75. With space, it started again with all 3 of its groups.
- **Cause:** A failure to store the host list or to extract the native library always counted as an I/O error. The systemd unit
  also kept the default limit of five starts in 10 s.
- **Fix:** Such a failure is `STORAGE_FULL` if the volume has no usable space. The unit has no start limit, which was not run under systemd.
- **Test:** `HostTest.failedFileWriteAtTheStartIsAFullDiskOnlyWithoutUsableSpace`, which fills no real volume.
- **Cost:** None.
- **Alternatives:** A start without space is not built. RocksDB writes a manifest and a log file whenever it opens for writing, and a
  read-only host could neither admit nor confirm.
