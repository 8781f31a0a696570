# A donor with over 16 slow joins commits without pause

- **Found by:** the first run of `rig bench classroom`, in which virtual time stood still.
- **Symptom:** a host ran one pass and one store commit after another for as long as the joins lasted.
- **Cause:** a snapshot's record lists at most 16 pending joiners. Each pass added a missing one and so evicted another, and a changed store causes a pass.
- **Fix:** a full list stands for every joiner.
- **Test:** `DonorTest.manySlowJoinsDoNotKeepTheDonorCommitting`.
- **Cost:** none.
