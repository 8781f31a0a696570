# A restore at a fixed port cut off the members that were offline

- **Found by:** a model that tested backups and restores independently, on real processes.
- **Symptom:** A restored founder removed its old id and restarted. A member without an address that had missed this
  never synced again.
  If another group kept the old key, the port stayed with that, and no member reached the new one.
- **Cause:** The port answered for one key only.
- **Fix:** The port accepts handshakes for all keys of the device. The device opens no stream on such a
  session. The member receives the link and the removal, and then dials the new key.
- **Test:** `MemberManagementTest.memberThatMissedARestoreReachesTheFoundersFixedPort`
- **Cost:** On a restored device, a handshake for another key costs one more key agreement per key.
- **Alternatives:** Leaving the port with the old key until every device has the link would cut off the informed members
  for as long as one device stays offline.
