# A stored commit with a wrong signature blocked all later ones

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** A device that had [signed a wrong hash](invalid-signature-after-heap-spike.md) never replicated
  again.
- **Cause:** The record's checksum was valid, so no repair started, and peers refused the commit in every session.
- **Fix:** After a `PROTOCOL_VIOLATION`, the device verifies its own commits once, and deletes the records of the wrong
  ones. A snapshot then replaces them, like any [corrupt record](../corrupt-records.md).
- **Test:** `DamagedRecordTest.writesAfterABadlySignedCommitAreDelivered`.
- **Cost:** One signature check per own commit after such a refusal.
- **Limits:** No snapshot can replace a wrongly signed control record.
