# A reader could not link a device after the founder's restore

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** The join stalled with every member online.
- **Cause:** The link named the founder's old id as its only admitter, under which the restored device cannot admit.
- **Fix:** An id whose restored copy is a member comes last among the writers that an invitation names.
- **Test:** `FormerMemberTest.readerLinksADeviceAfterTheFoundersRestore`
- **Cost:** If the original is still in use, the copy admits in its place.
