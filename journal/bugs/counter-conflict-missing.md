# Increments that lost to a delete had no conflict, or a wrong sum

- **Found by:** two models that tested SQL and clients' histories independently.
- **Symptom:** Alice's increment vanished if Bob had incremented later and then deleted the row. Otherwise her conflict
  included Bob's increments, or omitted her inserted value.
- **Cause:** The highest version of all increments stood for each of them.
- **Fix:** Each session's total is judged alone. Its id names its author, and a delete or an insert repeats the totals
  that it saw in a cell that no state keeps. A drop's marks hold the sums that it saw. A snapshot holds the number of
  increments that were seen, and their author reads the sum from its own commits.
- **Test:** `LostValueTest`, `LostValuePropertyTest`. `CounterTest` had expected the wrong sum.
- **Cost:** A session id has 32 random bits instead of 64. The delete of a counter row repeats its increments. A
  lost total takes two of a snapshot's 10,000 records, and a mark 16 more bytes per total.
- **Alternatives:** Keeping the seen totals in the tombstone would retain deleted values, and a second reset would
  discard them.
