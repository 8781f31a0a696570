# Renaming a replacement onto a dropped name forked an old app version's table

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** An app declared `notes` and `notes_v2`. After `notes_v2` replaced `notes`, its writes went to a new
  history. Columns behaved alike.
- **Cause:** Each declared name was resolved by itself, and the present name won.
- **Fix:** `NameBindings` resolves them together. If two names have one latest owner, and both once existed side by
  side, they keep the owners of that time.
- **Test:** `AppVersionTest#replacementKeepsItsFormerNameBesideTheReplacedTable` and
  `#replacementKeepsItsFormerNameBesideTheReplacedColumn`.
- **Cost:** A later version that needs the released name again must create it by a statement. A stored override has a
  marker of its layout. An earlier file keeps its tables until the next `ensureSchema` or DDL migrates them.
  A fork that a write has already published stays.
