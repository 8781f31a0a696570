# A conversion left offline values unconverted, without a conflict

- **Found by:** A model that tested migrations independently, on separate processes.
- **Symptom:** After a rebuild with `amount * 100`, an offline insert of 7 dollars read as 7 cents. After Liquibase's
  `mergeColumns`, a join or a split, an offline row showed NULL. A first fix refused some of these rebuilds, so released
  Flyway histories could not create a group.
- **Cause:** A migration converts only the rows that its device has, and nothing compared later arrivals with those.
- **Fix:** A migration that reads a column and then drops or replaces it publishes a `ColumnConversion` with each
  author's latest version in that column. At its first merge, `UnconvertedValues` lists the device's own later values as
  `OVERWRITTEN`. The refusals are gone, also that of a split in which no copy keeps the name.
- **Test:** `RebuildRecognitionTest#valueThatMissesAConversionIsListedOnce`,
  `#sameConversionOnTwoDevicesListsNoConflict` and
  `ConcurrentMigrationTest#writeThatMissesAConversionIsConvertedOrListed`.
- **Cost:** Each device scans the table once. A schema change has about 100 bytes per author and column. A value is not
  listed if a clock that was ahead gave one of its author's earlier values a higher version, or if the conversion is
  only an UPDATE or spans transactions.
- **Rejected:** Converting on arrival needs the migration's SQL on every device. An ordinary DROP needs an admin and
  hides all offline writes. A fingerprint per row would stay in every catalog.
