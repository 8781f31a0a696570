# A member that missed a promotion shows a commit without its dependency

- **Found by:** a model that tested the final code independently.
- **Symptom:** A writer commits offline and is demoted. An observer learns of the demotion and stops. The admin promotes the
  writer, reads its row, writes a dependent row, and stops. The observer catches up from the writer, and shows only the
  dependent row until it redials: 0.1 to 0.25 s on a LAN. If the writer was demoted again, that persists while no other writer
  is reachable (45 s observed). No row was lost.
- **Cause (read in the code):** The writer's log has its commit before the promotion, so `CommitFilter.acceptsData` refuses
  it, but accepts other authors' later commits in that session. `reviewRefusals` closes the session only afterward.
- **Fix:** After it has refused a reader's commit, a session skips all commits until it has read the peer's whole log. It then reconnects, and accepts
  either all of them or, if no promotion came, the others.
- **Cost:** One more session per process and refused commit, if the peer has later commits.
- **Still open:** After a second demotion, the reader has no proof that a writer held its commit, unless that writer's `held_tips` name it.
- **Test:** `MissedPromotionTest`, in which the open case is expected to fail.
