# A former owner with attachments reloaded a group without a pause

- **Found by:** the simulator, in which one run of about 700 with attachments never ended.
- **Symptom:** A host that no longer owned a group used a whole core until it had handed its attachments over.
- **Cause:** The notice that the group is not owned made the attachments read its hosts from the engine, and each load of the engine gave that notice.
- **Fix:** They react to it once a minute.
- **Test:** The simulator's `ATTACHMENTS` with `FLEET_CHANGES`.
- **Cost:** A second move within that minute waits for the next notice.
