# After the upgrade, exchanged columns did not match the stored table

- **Found by:** A model that tested upgrades independently, with random histories.
- **Symptom:** A device that declared the schema from before an exchange of two column names stored new rows with
  swapped values, and then failed with a checksum error. The previous release also opened newer files, and misread them.
- **Cause:** The new name resolution, restricted for a stored override of the previous release, still differed from that
  release's. The file's version was unchanged.
- **Fix:** `DeclaredNames` resolves such an override by the previous rules, until the next `ensureSchema`. Opening a
  file raises its version to 4.
- **Test:** `AppVersionTest#initialLayoutKeepsExchangedNames`.
- **Cost:** The previous release cannot open a file that this one has opened.
