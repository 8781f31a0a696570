# Jitter between two small packets limited a transfer to a tenth of the link

- **Found by:** the simulator, with seed 8000411 on commit 865af5d7 (`TIMELY_CONVERGENCE`).
- **Symptom:** 143 KB took 10 s on a link of 1 Mbit/s, and the heal 23.4 s.
- **Cause:** The receiver measured 12 KB/s from the gaps between small packets. That report arrived just after a transfer had
  begun, so the sender took it for a measurement of large packets, and the path for [a slow one](slow-downlink-collapse.md).
- **Fix:** The receiver measures only packets of at least 400 bytes.
- **Test:** `TrainMeterTest`.
- **Cost:** None known.
- **Still open:** That heal, in which nine link directions stay cut, now takes 11.8 s.
