# Plain SQL failed in Hibernate and jOOQ

- **Found by:** a model that tested the clients independently.
- **Symptom:** A scalar native query threw for `getColumnDisplaySize`, and jOOQ could not read 20.00 followed by 19.90.
- **Cause:** The result's metadata lacked methods, and took a column's type from its first row.
- **Fix:** All methods answer. An integer column is BIGINT only if its known rows agree, and it is declared as one or has no others;
  otherwise it is OTHER, which tools read with `getObject`.
- **Test:** `MappedValuesTest#plainQueryReadsWholeAndFractionalNumbersOfOneColumn`.
- **Cost:** Asking for such a type reads up to 1,000 rows or 1 MiB ahead.
- **Alternatives:** Declared types alone fail for an expression such as `sum(price)`.
