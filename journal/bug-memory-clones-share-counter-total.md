# Clones of a process's memory share a counter's running total

- **Found by:** the developers, by reasoning.
- **Symptom:** After a VM snapshot of a running process is resumed twice, only one copy's increments of a cell count.
- **Cause:** A session's id exists only in memory, so a cloned disk gets another one and cloned memory does not.
- **Why no fix exists:** Two copies with equal memory and clocks write byte-identical commits, which no receiver can tell
  from one commit that arrives twice. For commits that differ, the exact sum is that of both totals minus the total at
  the cloning. That can follow any increment and is invisible to the process, so a snapshot would need every increment,
  which is one row per event and no counter. The guarantees cover restored and cloned disks, not cloned memory.
- **Test:** `OpenLimitTest.concurrentIncrementsOfMemoryClonesCountOnce`.
- **Cost:** None. The manual says to restart such a process.
