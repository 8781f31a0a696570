# Members on a new relay never met

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** After both devices had moved to a new relay, they never synced again.
- **Cause:** A device dialed only the addresses in its log.
- **Fix:** `AddressHints` also dials each member at the device's own relays.
- **Test:** `AddressChangeTest.membersMeetAtTheRelayThatReplacedTheirs`.
- **Cost:** Further dials where members have different relays.
