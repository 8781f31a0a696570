# A row of a key-only table lost without a conflict

- **Found by:** a model that tested SQL independently.
- **Symptom:** An acknowledged element of a set was on no device after a concurrent insert and delete.
- **Cause:** Only values could be lost.
- **Fix:** The existence of a row without values counts as a value. A delete marks that it names the row's insert, so
  that those of earlier releases cause no false conflict.
- **Test:** `LostValueTest.rowOfAKeyOnlyTableIsListed`, `LostValuePropertyTest`.
- **Cost:** About 8 bytes per such delete, before compression.
