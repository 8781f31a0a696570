# A converted counter's conflict had the wrong author or sum

- **Found by:** A model that tested the fixes of migrations independently, on separate processes.
- **Symptom:** An offline increment of 5 that a migration had not converted got no conflict, or one with 55.
- **Cause:** The author of the latest increment got the sum of all sessions.
- **Fix:** A `ColumnConversion` lists the sum of each session total that it has read. Each author gets the difference to its own.
- **Test:** `MissedConversionTest`.
- **Cost:** About 22 bytes of schema history per total, for at most 10,000. Each row with further totals gets the mark
  of a drop, about 50 bytes. The marks go into preceding commits, so they do not count toward the transaction's limits.
- **Failed attempts:** One count per author made a single DELETE list all further totals, or hide an increment. Digests per
  author and per bucket of rows listed converted increments.
