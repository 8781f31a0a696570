# Clones of a process's memory share a counter's running total

- **Found by:** the developers, by reasoning.
- **Symptom:** After a VM snapshot of a running process is resumed twice, only one copy's increments of a cell count.
- **Cause:** A session's id exists only in memory, so a cloned disk gets another one and cloned memory does not.
- **Fix:** None; the bug is open. Two copies with equal memory and clocks write byte-identical commits, which no receiver can
  tell from one commit that arrives twice. Commits that differ show as a fork of the log. Their exact sum is that of both totals
  minus the total at the fork, which a snapshot lacks. Each author still has it in its own log, and could repeat or list its
  later increments; that was not tried.
- **Test:** `OpenLimitTest#incrementsOfMemoryClonesBothCount`, which is expected to fail.
- **Cost:** None. The manual says to restart such a process.
