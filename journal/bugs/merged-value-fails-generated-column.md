# One merged value made a whole table unreadable

- **Found by:** the developers, who documented it; a model reproduced it on real processes.
- **Symptom:** After one member added `AS (body ->> 'due')` and another inserted plain text, `SELECT *` failed with
  malformed JSON.
- **Cause:** SQLite raises the error of a generated column in the statement that reads it.
- **Fix:** In a query, a column that the expression parses as JSON reads as NULL if it is malformed. A write still
  fails, as in SQLite.
- **Test:** `MergedConstraintTest.mergedTextThatIsNoJsonReadsAsNull`.
- **Cost:** One more validation of the text per read. Other errors, such as an integer overflow, remain, because SQL
  cannot catch them. A table that an earlier release created keeps its expression until it is rebuilt.
