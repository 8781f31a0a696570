# Two resets by a row value made a counter negative

- **Found by:** a model that tested the clients independently.
- **Symptom:** After `SET (n, week) = (0, 1)` on two offline devices, a counter of 7 was -7.
- **Cause:** Only the three tokens `n = 0` counted as a reset, so each device sent a difference.
- **Fix:** Each column of a row value is paired with its expression, and parentheses around the literal are ignored.
- **Test:** `CounterTest.concurrentResetsInParenthesesCancelOnce`.
- **Cost:** None.
