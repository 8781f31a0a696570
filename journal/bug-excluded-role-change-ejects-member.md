# A junior admin's offline removal ejected an unrelated member

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** The founder's new device promoted a member, and the founder became a writer. After the heal, that member had no role.
- **Cause:** The role change ended the old role first. The removal then revoked the device's link, and excluded the new role.
- **Fix:** Making a device unconfirmed keeps the applied revocations that it wrote as a senior admin under its member's first role.
- **Test:** `SettledOutcomeTest#roleChangeByTheFoundersNewDeviceOutlastsAJuniorAdminsRemoval`
- **Cost:** One more rule of resolution.
- **Alternatives:** Keeping them under any role would let an unconfirmed device appoint admins after its member's promotion. So the bug
  remains for promoted admins (`SettledOutcomeTest#roleChangeByAPromotedAdminsNewDeviceOutlastsAJuniorAdminsRemoval`).
