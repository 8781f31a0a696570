# In a trigger, OLD.id lacked the integer key's affinity

- **Found by:** a model that tested SQL independently.
- **Symptom:** `WHEN OLD.id = '2'` was false for key 2, so a protected row was deleted.
- **Cause:** The value passed through a view column without affinity.
- **Fix:** The trigger reads an INTEGER PRIMARY KEY through a CAST.
- **Test:** `NestedWriteTest.integerKeyKeepsItsAffinityInATrigger`.
- **Cost:** None.
