# An old app version lost its declared rules after its group was dormant

- **Found by:** the developers, by reading the code of dormant groups. No release has it.
- **Symptom:** After a dormant period, a declared trigger that the group had dropped no longer ran.
- **Cause:** A write [before a process's first `ensureSchema`](skipped-version-cascades.md) counts as a migration. That flag was part of the open file, so a reopen looked like a restart.
- **Fix:** `EngineHolder` passes the flag to the next engine.
- **Test:** `DormantGroupsTest#oldAppVersionKeepsItsDeclaredTriggerAfterItsGroupWasDormant`.
- **Cost:** None.
