# A restored device listed values that were replaced knowingly

- **Found by:** the developers, by reasoning.
- **Symptom:** After a restore, catch-up from a snapshot listed a value that the device had itself overwritten, and increments that the deleting device had seen.
- **Cause:** A loss record has only the latest timestamp that lost, which also covered the author's earlier values. A deleting device recorded how many increments it had seen, but not their sum.
- **Fix:** A value of a former key is not listed if a later one of that key has lost. The deleting device seals the sum too.
- **Test:** `RestoredConflictTest`.
- **Cost:** One more sealed total per lost session.
- **Rejected:** The same rule for the present key, under which two undetected copies write concurrently.
