# One damaged page dropped an intact, unsent CREATE TABLE

- **Found by:** a model that tested the fixes for damaged files independently.
- **Symptom:** After the rebuild, no member had the table, although its definition and rows were intact.
- **Cause:** The salvage merged the schema only if it matched its checksum, which shares a page with the latest commits.
- **Fix:** If that checksum is unreadable, the salvage merges a schema whose changes all parse and compile.
- **Test:** `TableRepairTest.unsentTableSurvivesTheLossOfTheRecentRecords`.
- **Cost:** A second fault that changes a definition into another valid one would then replicate.
