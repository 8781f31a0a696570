# Members stayed on different fleets

- **Found by:** a model that reviewed the fleet's code.
- **Symptom:** If the old hosts were down during a move, a member kept writing to them, and nobody received its writes.
  If a concurrent removal voided the move, the members on the new fleet never learned of that removal.
- **Cause:** Only the author delivered a fleet change, and nobody contacted the hosts of a void one.
- **Fix:** Every device delivers the change to one replaced host, from which it also learns of an earlier removal. To
  the hosts of a void change, it delivers the log up to the record that voids it.
- **Test:** `FleetChangeDeliveryTest`.
- **Cost:** Each device syncs once with the old fleet, which so sees its address and the ciphertext until then. While no
  replaced host answers, it keeps dialing them at low priority. Modified new hosts can withhold a later removal.
