# A rise in the delay collapsed the UDP rate

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** After the delay rose from 50 to 600 ms, a busy session fell to about 12 KB/s, and its backlog grew without bound.
- **Cause:** The minimum round-trip time never rose, so the new delay counted as a queue, and each random loss shrank the window.
- **Fix:** If a long queue lasts for 5 s although the sender uses under half of the measured capacity, it is not the sender's
  own. The session then measures the path again.
- **Test:** `DegradedPathTest.rateRecoversAfterTheDelayHasRisen`.
- **Cost:** Behind another flow's long standing queue, a session also measures again, and so yields less. That was not measured.
- **Rejected:** A minimum over a sliding window, which would adopt the sender's own standing queue as delay.
