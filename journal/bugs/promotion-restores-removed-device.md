# A promotion or recovery restored removed devices

- **Found by:** a model that tested membership independently, on real processes. A review of the resolver found the
  variants.
- **Symptom:** A writer's removed phone returned as an admin with every key when she was promoted. A recovery did the
  same for a demoted founder. Promoting the author of a void deletion deleted the group.
- **Cause:** A revocation was judged by its target's present rank, against its author's rank at the time.
- **Fix:** A later role does not protect a device from its own member's removal, nor from one that a host or senior
  admin stored first. A role grant is judged by its own rank. A promotion or recovery also repeats the removals that it
  has seen. The rules belong to two new control actions, so stored records keep their outcome; devices repeat the
  removals that the old rules undid.
- **Test:** `RemovalAndRoleChangeTest`, `LegacyRevocationTest`
- **Cost:** Sync protocol 2, which refuses machines of protocol 1.
- **Rejected:** Changing the rules for stored records would void the admissions of a restored device at the upgrade.
  Repeating removals in the promotion alone misses concurrent ones. Accepting any writer's receipt would let a junior
  admin invite its own witness.
