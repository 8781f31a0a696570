# Offline writes went to every member at once

- **Found by:** a model that tested the transport independently.
- **Symptom:** Among 18 devices without hosts, 96 KB of offline writes took 16-22 s on an uplink that carries them in 1.5 s.
- **Cause:** The author pushed a copy on each passive session, and each member also asked it for one. All copies shared
  the uplink, so the upstream's arrived as late as the others.
- **Fix:** `UploadWindow` allows one unconfirmed copy besides the upstream's, and more as confirmations prove a higher rate.
- **Test:** `SlowMemberTest.offlineWritesCrossASlowUplinkInTime`. A model in virtual time takes 4.5 s instead of 26.8 s,
  and 9.3 s instead of 19.5 s at 900 ms.
- **Cost:** A fast author's further copies leave a round trip later, and the root forwards more of them.
- **Failed attempt:** Pacing a root's copies to its children by its estimated uplink made merges of large trees slower
  (10.8-16.6 s), and did not help a slow root.
