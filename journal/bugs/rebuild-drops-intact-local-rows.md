# A rebuild dropped the local rows between two damaged pages

- **Found by:** the developers, who compared the manual's statements about local tables.
- **Symptom:** Intact rows of a local table stayed only in the damaged copy.
- **Cause:** The salvage read from each end of the table up to its first damaged page.
- **Fix:** It bisects each unreadable range of row numbers.
- **Test:** `TableRepairTest.rebuildKeepsLocalRowsBetweenTwoDamagedPages`.
- **Cost:** Up to 8,192 queries for a damaged local table. The rows in and below a destroyed page have no other copy.
