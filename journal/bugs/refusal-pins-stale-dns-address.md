# A refused dial never resolved its name again

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** Three hosts exchanged their IP addresses. Running devices never reconnected, even after a reported network
  change.
- **Cause:** `ChannelSearch` reused any channel with a recent refusal, and the wrong host refused every probe.
- **Fix:** A channel is replaced after 5 s of refusals, or after a network change. A dial through a relay gets 30 s, because
  there a refusal is the normal answer for an offline peer.
- **Test:** `StaleAddressTest`.
- **Cost:** One new socket per offline member and relay every 30 s.
