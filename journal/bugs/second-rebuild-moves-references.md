# A second rebuild moved a table's foreign keys and views to another table

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After a table was copied out and back through a temporary name that an earlier rebuild had used,
  references named that, and then the next table with it.
- **Cause:** A rebuild to the name before the last rename moves the references, and the second half of the copy did not
  move them back.
- **Fix:** The author adds a change that renames only references, in the revision of the rebuild. Earlier releases apply
  it alike. The commit is refused if another table took the name meanwhile.
- **Test:** `RebuildRecognitionTest#reusedTemporaryNameMovesNoReference`.
- **Cost:** References that were already moved stay so, until their view or table is defined again.
- **Rejected:** A changed replay would let releases diverge. A rule by transaction would differ between devices that
  group their migrations differently.
