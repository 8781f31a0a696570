# A writer that had left became the only admin

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** An offline founder promoted a writer that had left, and became a writer. Nobody could administer the group.
- **Cause:** Of the two resignations, the one with the greater sequence was ignored, which could be the departure.
- **Fix:** The promoter's self-demotion is ignored before that departure.
- **Test:** `SettledOutcomeTest#writersDepartureOutlastsAConcurrentHandoverOfTheAdminRole`
- **Cost:** One more rule of resolution.
- **Alternatives:** Ignoring any admin's resignation first was tried. It undid the settled departure of an earlier admin.
