# A joiner that was stopped at once could not migrate

- **Found by:** a model that tested migrations independently, on real processes.
- **Symptom:** At its next start, a conversion in place failed with `FEATURE_LEVEL_TOO_LOW`.
- **Cause:** The joiner was stopped before the new group's first raise reached it, and a raise needed the hosts' report.
- **Fix:** In a group that this release has founded, a call that needs the level raises it unless a machine is known to be outdated, as a sole founder's does.
- **Test:** `LevelRaiserTest.joinerOfANewGroupRaisesTheLevelOffline`.
- **Cost:** If the operator has not upgraded the hosts first, such a group admits no joiner until then.
