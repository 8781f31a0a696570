# An OutOfMemoryError could end a group's timer

- **Found by:** the developers, by reading the code after one run in which a write stayed unreplicated for 40 s after a heap spike.
  That this was the cause of that run is unconfirmed.
- **Symptom:** No timeout or retry of the group ran until its next reload.
- **Cause:** If the timer's thread failed to queue its task, the expired deadline stayed pending and preceded every later one.
- **Fix:** The next deadline replaces a timer that is one second overdue.
- **Test:** `LostTimerTest`.
- **Cost:** None.
