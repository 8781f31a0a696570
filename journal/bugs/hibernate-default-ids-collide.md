# Hibernate's default ids collided between devices

- **Found by:** a model that tested the clients independently.
- **Symptom:** Two offline devices persisted 10 entities each, and 10 remained.
- **Cause:** Both took the same block of ids from the replicated table `chores_SEQ`.
- **Fix:** JDBC refuses the UPDATE with which Hibernate allocates from a `next_val` table, before any entity is written,
  and names IDENTITY and UUID.
- **Test:** `MappedValuesTest#hibernateCannotAllocateIdsThatAnotherDeviceWouldAllocateToo`.
- **Cost:** An app with a single writer must change its mapping too. A `@TableGenerator` with another column name is not
  recognized.
- **Alternatives:** Answering the allocation with random blocks would need the mapping's block size, and would overflow
  `Integer` ids.
