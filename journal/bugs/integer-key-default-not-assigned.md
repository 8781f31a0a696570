# An INTEGER PRIMARY KEY with a default got no assigned key

Found by a model that tested SQL independently. With `DEFAULT 0`, three REPLACEs that omitted the key left one row.

**Cause.** `hasAssignedKey` requires an empty default, while SQLite ignores it.

**Fix.** `InsertRewriter` assigns a key if the default is constant. `hasAssignedKey` selects the stored layout, and is
unchanged. A computed default still applies, because programs can rely on it.

**Test.** `UpsertTest.integerKeyWithAConstantDefaultIsAssigned`.

**Cost.** A program that used the default as the key of a single row must now name that key.
