# A generated column of the previous release still failed for a merged value

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** After the upgrade, one merged value that was not JSON failed queries on some members, and read as NULL on others.
- **Cause:** The JSON check is part of the stored CREATE statement, which the upgrade kept.
- **Fix:** Opening a file replaces each statement whose generated columns differ from the catalog's.
- **Test:** `GeneratedColumnUpgradeTest`.
- **Cost:** One query per generated column at each open. Such a table's indexes are built once more.
