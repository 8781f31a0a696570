# An import omitted a table that was named like a shadow table

- **Found by:** a model that tested the clients independently.
- **Symptom:** With an external-content FTS5 index `notes`, the ordinary table `notes_content` was silently missing.
- **Cause:** SQLite and `DumpFilter` recognized shadow tables by their suffix alone.
- **Fix:** `DumpFilter` skips only the tables that the options of the index create, for files and dumps. The import then
  refuses the name, which a group reserves for the index.
- **Test:** `ImportExportTest#importDoesNotOmitATableThatIsNamedLikeAShadowTable`.
- **Cost:** None.
