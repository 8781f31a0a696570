# An upsert overwrote a row with which it did not conflict

Found by a model that tested SQL independently. One row of an upsert released a unique value and the next took it; the second
overwrote the first. Also, of two partial indexes on one column, the wrong one selected the row.

**Cause.** SQLite copies an INSERT's source before the first write, so every lookup sees the state before the statement. And
an index's signature omitted its condition.

**Fix.** The lookup marks the row that it selects, and the BEFORE INSERT trigger fails the statement if that row no longer
conflicts. That ends the loss, but SQLite accepts the statement, so the refusal remains a known issue; it needs one execution
per source row. Indexes with equal terms now have their condition in the signature.

**Test.** `UpsertTest.triggerNeverUpdatesARowThatNoLongerConflicts` and `conflictTargetSelectsAPartialIndexByItsCondition`.

**Cost.** One more key lookup per row that is inserted into a table with a unique key. A target that fits several partial
indexes must repeat the condition, as in SQLite.
