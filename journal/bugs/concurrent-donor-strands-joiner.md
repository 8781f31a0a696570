# A joiner whose donor became unconfirmed was silently removed

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** The joiner, or a device that the donor had linked, was `REMOVED` without an error, could not be
  confirmed, and kept undelivered writes.
- **Cause:** A revocation excluded all records of an unconfirmed device other than keys.
- **Fix:** Its admissions and links stay valid, and their devices are unconfirmed too.
- **Test:** `OldInvitationTest.deviceThatAConcurrentJoinerAdmittedIsUnconfirmed`
- **Cost:** An unconfirmed device with modified software can add unconfirmed devices until it is removed.
