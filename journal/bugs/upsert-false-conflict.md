# Upserts of different columns gave both members a false conflict

- **Found by:** a model that tested the clients independently.
- **Symptom:** Each listed a lost NULL for the column that the other had set. Restoring it erased the other's value.
- **Cause:** An insert-if-absent carries a value for each omitted column, and the merge took that for a write.
- **Fix:** Its values that equal the column's constant default take no part in conflicts. A lost row with only such
  values is listed by its key.
- **Test:** `ConflictValueTest`.
- **Cost:** A commit does not say which columns its statement named. So an explicit value that equals the default is not
  listed either, unless it is after SET, and a computed default such as `CURRENT_TIMESTAMP` still is. Stored conflicts
  stay until dismissed.
- **Alternatives:** Omitting those columns from the commit would let a concurrent definition of the column change the
  row's values.
