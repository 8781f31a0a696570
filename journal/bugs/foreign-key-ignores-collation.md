# Foreign keys ignored the parent's collation

- **Found by:** a model that tested SQL independently.
- **Symptom:** Lower-casing a NOCASE key ran ON UPDATE SET NULL, and a child in another case was refused.
- **Cause:** Actions and checks compared with BINARY.
- **Fix:** They use the parent column's collation.
- **Test:** `NestedWriteTest.foreignKeyComparesWithTheCollationOfItsParent`.
- **Cost:** As in SQLite, an index of the child helps only if it has that collation.
