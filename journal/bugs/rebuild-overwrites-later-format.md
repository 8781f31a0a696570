# A rebuild overwrote a group file of a later format

- **Found by:** a model that tested the operator's tools independently.
- **Symptom:** A restored file with an unknown format version and a WAL was rewritten in the present format, without its
  unknown tables.
- **Cause:** A restore or a marker makes the rebuild precede the open, and only the open checked the version.
- **Fix:** `GroupFileRebuilder` checks the version of its source first.
- **Test:** `GroupOpeningTest.rebuildRefusesAFileOfALaterFormat`.
- **Cost:** Damage to the version field alone stops a rebuild, as it stops an open. Commit c2f66d6c has this bug, so it
  must not be started on a backup of a later release.
