# jOOQ could not read a fraction in an integer column

- **Found by:** a model that tested the clients independently.
- **Symptom:** Plain SQL failed for 1 followed by 2.5, in a column that is declared as an integer or in a UNION with one.
- **Cause:** The result's metadata trusted the declared type without a look at the rows.
- **Fix:** The declared type decides only for the rows beyond the buffer.
- **Test:** `MappedValuesTest#plainQueryReadsAFractionInAColumnThatIsDeclaredAsAnInteger`.
- **Cost:** Asking for the type of any integer column reads up to 1,000 rows ahead. `getLong` still throws for a later
  fraction: a streamed result must state its types before its rows are known.
