# REPLACE by a unique key with a new primary key failed under ON DELETE CASCADE

- **Found by:** a model that reviewed the [fix of REPLACE](replace-unique-cascades.md).
- **Symptom:** The statement failed with a foreign key error. SQLite and the previous release accept it.
- **Cause:** It had become an update of the key, which children without an ON UPDATE action refuse.
- **Fix:** In such a statement, children with only an ON DELETE action follow the key.
- **Test:** `UpsertTest.childrenWithOnlyADeleteActionFollowAReplacedKey`.
- **Cost:** An update of such a parent compiles one more statement per child table.
