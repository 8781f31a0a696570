# A junior admin's offline removal ejected an unrelated member

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** The founder's new device promoted a member, and the founder became a writer. After the heal, that member had no role.
- **Cause:** The role change ended the old role first. The removal then revoked the device's link, and excluded the new role.
- **Fix:** Making a device unconfirmed keeps the applied revocations that it wrote as a senior admin, unless the revocation
  preceded that role, in which case resolution starts again without them.
  An applied role change that becomes invalid for any other reason leaves the lower of its two roles.
- **Test:** `SettledOutcomeTest`: the tests whose names start with `roleChangeBy`.
- **Cost:** Two more rules of resolution. Such a demotion stays in effect until an admin reverses it.
- **Alternatives:** Keeping the revocations under any role would let an unconfirmed device appoint admins after its member's
  promotion. Keeping them only under a member's first role, as the first fix did, left the bug for promoted admins. Always
  restoring the old role would let an admin void its own demotion with a backdated record.
