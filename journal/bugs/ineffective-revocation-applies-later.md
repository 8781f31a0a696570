# A junior admin's ineffective revocation took effect later

- **Found by:** a model that read the resolver; the other cases by `MembershipModelTest`, which compares random
  histories with a model of what the users did.
- **Symptom:** The target's demotion removed its device. The demotion or removal of a device whose link a junior admin
  had revoked voided all that it had done as an admin. The removal of a device also removed a confirmed device that it
  had linked.
- **Cause:** Each of these revocations was judged by the present state of its target.
- **Fix:** A role change lists the revocations from which its devices are protected, and they stay protected. Only a
  device's own removal excludes the joiners of its links.
- **Test:** `SettledOutcomeTest`: the `ineffective...` tests and `confirmedDeviceOutlastsTheDeviceThatLinkedIt`.
- **Cost:** 40 bytes per such revocation.
- **Failed attempt:** Listing the two ids separately revived removed devices, because a member's first role has the id
  of its first device.
