# `replicated` did not cover evicted attachments after a move to another fleet

- **Found by:** a test with two fleets.
- **Symptom:** The admin's device was `replicated` while only the former hosts had an attachment. Stopping them lost it.
- **Cause:** A device knew only the attachments that it stored. A former host that restarted also resumed its transfer only after an hour, and no device read from it.
- **Fix:** An eviction keeps the markers of an attachment whose reference this device wrote. `changeFleet` gives such a marker to the attachments of all rows, before its record and again once it has caught up with the new hosts.
  An attachment that a majority of the former hosts lacks is released, or one unfinished upload of an absent member would keep the admin unreplicated.
  The wait for that catch-up was at first only in memory, so a restart skipped the second marking, and `replicated` was true too early. The file `moving` now stores it.
- **Rejected:** Every writer tracks all rows: one lost attachment would keep all of them unreplicated. The former hosts report the end of their transfer: a move away from a dead fleet would never end.
- **Test:** `FleetMoveAttachmentsTest`.
- **Cost:** Three inodes for each evicted attachment of this device. A row that only the former hosts have when the admin has caught up is covered only by its author's status, and by their `dundb_groups_pending_repair`
  once they have learned of the move. That is a [known issue](../../docs/known-issues.md).
