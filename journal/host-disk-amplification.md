# What a stored byte costs on a host's disk

The manual had no rule for the size of a disk, because no metric related RocksDB's files to the bytes that count against quotas.

`dundb rig bench fleet --hosts 3 --groups 4000 --phase seconds=600,joins=5,reconnects=50,commits=2500,online=3000,deadline-ms=20000`, one run on shared cores, before hosts erased any commit.
Every 10 s I read one host's `dundb_stored_bytes` and `dundb_disk_used_bytes`, `du` of its directory, and `write_bytes` in `/proc/PID/io`. All figures are MB.

| Second | Stored | Files | Of these, tables; blobs | `du` | Written |
| --- | --- | --- | --- | --- | --- |
| 51, after the founding | 171 | 380 | 73; 289 | 457 | 886 |
| 204 | 304 | 661 | 237; 350 | 682 | 2,214 |
| 406 | 477 | 1,063 | 525; 518 | 1,138 | 4,015 |
| 589, during a compaction | 634 | 1,673 | 957; 697 | 1,849 | 5,978 |
| 629 | 668 | 1,586 | 797; 762 | 1,655 | 6,554 |

From the first row to the last, the files grew by 2.4 times the stored bytes, and the host wrote 11.4 times as much. A commit counts about 345 bytes, and occupies 835, of which 330 are blobs: the snapshots that serve
joins, which no quota counts, and their replaced versions. `du` is higher because the write-ahead log is preallocated.

A million imported groups of one commit stored 371 MB in 1,726 MB of files, so a group costs 1.4 KB by itself.

Not measured: a database of more levels, whose write amplification is higher, and the peak during the rewrite that follows an erasure.
