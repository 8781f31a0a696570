# A converted counter's conflict had the wrong author or sum

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** An offline increment of 5 that a migration had not converted got no conflict, or one with 55.
- **Cause:** The author of the latest increment got the sum of all sessions.
- **Fix:** A `ColumnConversion` lists the sum of each session total that it has read. Each author gets the difference to its own.
- **Test:** `MissedConversionTest`.
- **Cost:** About 22 bytes of schema history per total, for at most 10,000. For further totals it has a digest per
  author and per one of 8,192 buckets of rows. A total is listed whole if both of its digests differ.
- **Failed attempt:** One count per author made a single DELETE list all further totals, or hide an increment.
- **Rejected:** A mark in each row would count toward the transaction's rows, and fail migrations that ran before.
