# A full host could not delete a group

- **Found by:** a script that fills a volume of 250 MB with photos.
- **Symptom:** the free space fell from 46 MB to 0, despite a reserve of 31 MB. RocksDB then refused all writes, so a deletion freed nothing until a restart.
- **Cause:** each ordinary compaction copies the oldest quarter of the blob files, also without any garbage. RocksDB checks only the size of the table files against the free space.
- **Wrong guess:** pending flushes, for which a ballast file was planned.
- **Fix:** ordinary compactions copy blobs only while the free space is at least half of their size. Otherwise the host collects garbage in passes, each of the oldest files that fit.
- **Test:** `RocksDbBlobCollectorTest`
