# `forget(false)` erased commits that their author was downloading

- **Found by:** a model that tested the core independently.
- **Symptom:** Without hosts, 23 of 30 replicated rows were lost after their author was restored or joined again.
- **Cause:** An author always counted as a holder of its commits.
- **Fix:** A device stores that a summary lacked them, and then needs a confirmation from that author.
- **Test:** `ForgetRefusalTest#authorThatLostItsCommitsIsNoHolderUntilItHasThemAgain`
- **Cost:** One field in `CursorRecord`. A restored author that has not connected since still counts.
- **Alternatives:** Always needing a confirmation would refuse whenever an author disconnects directly after its write.
