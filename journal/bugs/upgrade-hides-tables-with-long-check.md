# An upgrade hid all tables of a schema with a long CHECK

- **Found by:** A model that tested the operator's tools independently.
- **Symptom:** After the upgrade from 0.1.0, the tables of a commit with a CHECK of 520 alternatives were gone.
- **Cause:** The limit on an expression's depth made the whole commit invalid in the replay.
- **Fix:** A received or stored definition loses only that column's CHECKs. Local DDL is still refused.
- **Test:** `ReleasedDefinitionTest#longCheckHidesNoTable` and `SqlGuardTest#skipsADeepDefaultAndOmitsADeepCheck`.
- **Cost:** The CHECK no longer applies. A device that has already skipped the commit gets its tables only when it is
  rebuilt from its log.
