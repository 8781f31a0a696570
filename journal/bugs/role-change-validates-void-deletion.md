# A later role change made a void deletion effective

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A senior admin demoted a member while a junior one promoted her, and she deleted the group. The deletion
  was void until the founder changed her role again, which erased every device.
- **Cause:** A change superseded a concurrent one only while its own role grant was active. The later change also listed
  the void records of ended role grants as seen.
- **Fix:** A valid role grant supersedes, even after it has ended. A role change lists only the valid records of ended
  grants.
- **Test:** `RemovalAndRoleChangeTest.laterRoleChangeDoesNotValidateTheDeletionOfASupersededAdmin`
- **Cost:** None.
