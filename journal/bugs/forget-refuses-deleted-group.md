# The last member could not forget a deleted group

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** Without hosts, `forget(false)` waited for a replication although the only other member had left.
- **Cause:** The departure withdrew the confirmations, and the check counted commits before it considered the deletion.
- **Fix:** A deletion that no other machine could void permits `forget(false)`.
- **Test:** `ForgetRefusalTest#lastMemberMayForgetADeletedGroup`
- **Cost:** None.
