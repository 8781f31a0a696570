# A device that left for the second time granted no key

- **Found by:** a test of the [grants after a departure](departure-before-key-grant.md).
- **Symptom:** A writer that had joined again was treated as removed after its departure, so it kept its keys to itself.
- **Cause:** `KeyAccess.hasLeft` required one record that ends all grants of the device, which only an admin can write.
- **Fix:** A departure that ends the device's latest grant suffices, if that grant is valid.
- **Test:** `KeyHandoverTest#releaseSurvivesARestartButNoRejoin`
- **Cost:** None.
