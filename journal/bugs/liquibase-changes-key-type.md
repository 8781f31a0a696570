# Liquibase's changes lost offline writes if the key was a UUID or a DATETIME

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** After `addColumn`, an offline insert stayed in the dropped temporary table.
- **Cause:** Liquibase recreates these types as TEXT, so the copy had another key, and the DROP was an ordinary one.
- **Fix:** A table that replaces `NAME_temporary`, as Liquibase names the source, keeps a NUMERIC type of its key.
  `ensureSchema` accepts either type afterward.
- **Test:** `RebuildRecognitionTest#liquibaseKeepsTheTypeOfAKey`.
- **Cost:** None.
- **Rejected:** Keeping the type in every rebuild would ignore a deliberate change to TEXT, and turn the key `'007'`
  into 7.
