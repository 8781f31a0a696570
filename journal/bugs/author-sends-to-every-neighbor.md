# An author sent its backlog to every neighbor at once

- **Found by:** the independent check's script with 18 relayed devices, one of which writes 96 KB offline on a link of 512 kbit/s. Commit 42a1f311 passed it.
- **Symptom:** The heal took up to 12.5 s, and the author sent its backlog five to eight times.
- **Cause:** A neighbor's turn ended when its stream had no unsent data. A new session assumes 5 Mbit/s, so that took 150 ms, while the link's queue dropped most of the copy.
  The virtual test had an unlimited queue.
- **Fix:** A turn ends when that neighbor has confirmed the backlog, or after 2 s.
- **Test:** `SlowMemberTest#authorSendsFewCopiesIntoTheShortQueueOfASlowUplink`, which fails without the fix.

Six heals each in virtual time, with 18 devices and a queue of 500 ms: the seconds until the last member has the rows, and the author's bytes as a multiple of its backlog.

| Delay, uplink, backlog | Before | After | With turns of 4 s |
| --- | --- | --- | --- |
| 50 ms, 512 kbit/s, 96 KB | 3.6-9.6; 3-33x | 3.3-5.2; 3-5x | 2.8-3.9; 2-4x |
| 450 ms, 512 kbit/s, 96 KB | 7.3-11.9; 17-25x | 5.5-8.7; 6-8x | 5.0-6.8; 4-5x |
| 900 ms, 5 Mbit/s, 96 KB | 5.6-6.8; 7-13x | 6.0-7.0; 3-5x | 5.8-7.7; 3-5x |
| 900 ms, 5 Mbit/s, 440 KB | 10.7-12.7; 7-15x | 11.3-12.7; 5-7x | 12.0-15.6; 4-5x |
| 50 ms, 5 Mbit/s, 440 KB | 2.2-3.1; 3-4x | 2.3-3.6; 2-3x | 2.1-2.9; 2-3x |

The fourth row misses 10 s in every version. Each hop after the first needs an offer, a request and the data, which is 2.7 s before the transfer.
