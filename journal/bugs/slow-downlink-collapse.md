# A member on a slow link received nothing in a group of nine

- **Found by:** a model that tested the transport independently.
- **Symptom:** At 64 kbit/s, none of 100 KB had arrived after 120 s.
- **Cause:** A source whose first batch took over 3 s counted as stalled, so every peer became one. Each sent at a
  guessed 2 Mbit/s, because the full queue dropped the packet pairs that measure a path. The queue also ended sessions,
  and each new one started at that rate again.
- **Fix:** A session is congested if its round trips show a queue of 1 s, or exceed 2.4 s. It then sends no repair
  symbols and no frequent pings, and nine packets per round trip until its path is measured. A sender remembers a rate
  below 160 kbit/s for 30 s. The receiver adds no source while bytes arrive on a congested link, and a device with an
  upstream does not dial congested members. Passive sessions share 64 KiB unasked, not 512 KiB,
  in a group without hosts.
- **Test:** `SlowMemberTest.slowDownlinkReceivesABacklogThatManyPeersHold`. Four seeds of that case take 34-39 s in
  virtual time.
- **Cost:** A cut of a congested path is noticed later, and its peer may not be dialed for 10 s. A backlog above a
  session's share of 64 KiB needs a request, and so up to a round trip.
- **Failed attempts:** Counting every arriving byte as progress kept members on an overloaded root, and doubled the
  heals of 40 devices. A start from the minimum window took 28 s instead of 15 s for 50 KB at 900 ms. Unpadded dials,
  fewer retries of pings and smaller batches gained nothing.
- **Still open:** The transfer alone takes 12.5 s (`slowDownlinkNeedsOnlyTheTransferTime`). At 900 ms of delay, the same
  case has not ended after 90 s, because sessions still fail faster than they deliver a batch.
