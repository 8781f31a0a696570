# The advice for Hibernate mixed two forms of dates

- **Found by:** a model that tested the clients independently.
- **Symptom:** With `java_time_use_direct_jdbc` newly set, `delete ... where due < :day` deleted a future row.
- **Cause:** The manual named only `LocalDateTime`, but the setting also binds `LocalDate` and others as text, which is
  greater than every stored integer.
- **Fix:** The manual says to set it before storing any `java.time` value, or to convert the stored ones first.
- **Test:** `HibernateTimeTest#storedDatesCompareWithDirectParametersAfterTheirConversion`.
- **Cost:** None.
