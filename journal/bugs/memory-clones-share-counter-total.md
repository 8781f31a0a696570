# Clones of a process's memory share a counter's running total

- **Found by:** the developers, by reasoning.
- **Symptom:** After a VM snapshot of a running process is resumed twice, only one copy's increments of a cell count.
- **Cause:** A session's id exists only in memory, so a cloned disk gets another one and cloned memory does not.
- **Fix:** Partial. A new session's id includes the time. A commit states its amounts, and a process that receives one of its own
  session that it has not written ends that session. It commits what the merged total lacks as a second total, numbered by the increments that
  it knows. So the best-informed copy wins, and a copy that has ended needs no part in it.
  A step of the wall clock by over 10 s, as when a VM resumes, also ends the session, so such a copy needs no correction. Android is exempt, because each wake-up looks alike.
- **Test:** `MemoryCloneTest`, `CounterCorrectorTest`, `OpenLimitTest.incrementsOfMemoryClonesBothCount`.
- **Cost:** One more value per incremented row of a commit, and up to 1 MiB of memory for the versions of at least 32,768 such commits.
- **Still open:** Before such a step, increments that arrive in a snapshot, after a restart, or after more commits than that. A snapshot does not say which of a
  copy's commits precede the fork, so histories with different sums give equal snapshots. Copies with equal clocks write identical commits.
- **Rejected:** Correcting after a restart, from the counts alone, would double each increment that a repair applies again.
