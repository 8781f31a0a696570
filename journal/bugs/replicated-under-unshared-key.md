# A replicated write had a key that only its author held

- **Found by:** a model that checked recorded histories independently.
- **Symptom:** A partitioned host admitted Bob. The invitation expired, so Alice rotated to a key for herself alone,
  wrote, got `replicated` and lost her disk. Bob never showed the row.
- **Cause:** The majority knew no second device, so no grant was owed.
- **Fix:** While a group has one device, a host confirms nothing from a closure on until every host has stored that
  closure and sent its own log (`ClosureConfirmations`).
- **Test:** `StatusClaimTest#writeIsReadableByAMemberThatAPartitionedHostAdmitted`
- **Cost:** If an invitation of a group with one device expires during a host's outage, `replicated` stays false until
  that host returns or is replaced. The hosts still store the writes.
- **Alternatives:** No way of sealing the key avoids that cost: Alice knows nothing of Bob but the invitation, so
  whatever he can decrypt without her, a thief of the expired invitation can decrypt with a host's disk. Delaying the
  closure has the same flaw.
