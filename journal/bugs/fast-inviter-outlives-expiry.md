# A fast inviter's invitation outlived its expiry

- **Found by:** a model that tested the known issues independently, on real processes; the stall by one that tested
  operations.
- **Symptom:** With a clock one day fast, a 5 s invitation admitted a device after 20 s. With 5 minutes and one host
  down, a limited one stalled.
- **Cause:** Only a slow inviter corrected its invitations, and votes before the creation time need every host.
- **Fix:** An inviter that is 15 s ahead of the hosts moves a creation time that lies in their future back to their
  present time plus 5 s. It does so only if neither a suspension nor a clock change has followed its reading.
- **Test:** `FastInviterTest`
- **Cost:** Negative offsets in the correction record. The lifetime counts from the delivery to a host. A reading that
  is delayed by over 15 s shortens new invitations by about that delay.
