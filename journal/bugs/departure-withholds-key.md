# A writer that left offline never granted its key

- **Found by:** models that tested membership and checked recorded histories independently.
- **Symptom:** An offline writer rotated the key, wrote and left, while the admin replaced her phone. The hosts stored
  the commit, and nobody could decrypt it.
- **Cause:** A device without a role granted nothing, and a peer ends the session once it stores the departure.
- **Fix:** A device that has left still grants its keys. `DepartureDelay` holds the departure back until the device has
  caught up and granted them, and sends the grant in the same batch.
- **Test:** `StatusClaimTest#writeBeforeAnOfflineDepartureIsReadableByANewAdmin`
- **Cost:** A departure that follows an unreplicated key waits for the download of the backlog.
- **Alternatives:** A first version released the departure once the key record was replicated, which can precede the
  grant. Sealing the key under its predecessor would open it to the removed device.
