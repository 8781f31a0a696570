# A device that was told of its removal read later rows

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** After its remover's concurrent demotion, it synced in both directions to deliver its departure.
- **Cause:** A reinstated gate always resumed the whole sync.
- **Fix:** Such a device discards all that its peers send, other than their confirmations and refusals.
- **Test:** `FormerMemberTest.notifiedDeviceReadsNothingAfterItsRemoversDemotion`
- **Cost:** One field in the gate record. The removal is void, so modified software can still read until an admin
  repeats it.
