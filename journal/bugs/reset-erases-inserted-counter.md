# A counter reset erased the value of a concurrently inserted row

- **Found by:** a model that tested the clients independently.
- **Symptom:** One device deleted a row and inserted it with 12. Another's later offline `SET quantity = 0` made it 0.
- **Cause:** The [fix for concurrent resets](counter-resets-subtract-twice.md) assigned the column, and an assignment
  applies to every earlier insert.
- **Fix:** A reset cancels an inserted value by a total, which belongs to the row that its author saw, and assigns
  nothing if that value is 0.
- **Test:** `LostValueTest.resetDoesNotApplyToAConcurrentlyInsertedRow`.
- **Cost:** Up to two more totals per counter.
- **Failed attempt:** That total first also counted after an assignment had replaced the inserted value, so two resets
  could give -12, as a model that tested this fix found.
- **Limits:** The first reset of a nonzero value from a seed or an insert-if-absent still assigns, and a concurrent
  inserter gets `OVERWRITTEN`. Such rows share their totals, so a cancelled 12 could otherwise turn another's 5 into -7.
