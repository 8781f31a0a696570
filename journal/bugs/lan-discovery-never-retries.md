# LAN discovery never asked again

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** Two devices with new addresses never met if the network was down during their first seconds.
- **Cause:** JmDNS queries only when a listener is added, which happened only at a start or a reported network change.
- **Fix:** While a foreground dial is unanswered, `LanDiscovery` adds its listener again every 4 s.
- **Test:** `LanDiscoveryTest`.
- **Cost:** Three multicast queries per interface every 4 s, while a member is unreachable in the foreground.
