# Liquibase's addColumn sent a local table to all members

- **Found by:** A model that tested the clients and JDBC tools independently.
- **Symptom:** After the change, the table was replicated with its private rows.
- **Cause:** Liquibase rebuilds a table with a plain CREATE TABLE.
- **Fix:** `LocalCopies` tracks the new tables that are filled from local ones, and their rows stay out of the payload.
  One that takes its source's name, or is dropped again, becomes local, with its indexes and triggers.
- **Test:** `RebuildRecognitionTest#rebuiltLocalTableStaysLocal`.
- **Cost:** To replicate a local table under its own name, rename it in an earlier transaction.
