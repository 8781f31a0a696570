# A path that drops full-sized datagrams stalled sync forever

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** Behind an MTU of 1,200 without ICMP, a row of 3 KB never arrived.
- **Cause:** Small pings were answered, so the session repeated the same large packet.
- **Fix:** `BlackHoleDetector` ends a session that loses every large packet for six round trips and at least 3 s while small
  ones arrive. For an hour, sessions with that peer then send datagrams of 531 bytes.
- **Test:** `SmallMtuTest`.
- **Cost:** One reconnect per peer and direction on such a path. At 900 ms the detection alone can exceed 10 s.
- **Rejected:** A fallback to TCP needs a new message, because through a relay the narrow leg can be the peer's.
- **Failed attempt:** Counting only overtaken packets missed short paths, on which a timeout declares every loss.
