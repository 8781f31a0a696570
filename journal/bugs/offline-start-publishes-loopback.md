# One offline start published 127.0.0.1

- **Found by:** a model that tested the transport and the topology independently.
- **Symptom:** A founder on `0.0.0.0` started before its Wi-Fi. After the member's next restart the two never synced again,
  with no error.
- **Cause:** Without an interface, the wildcard expands to loopback, and that list replaced the published addresses.
- **Fix:** A list whose only direct address is loopback keeps the published direct addresses
  (`OwnAddresses.listAddressesToPublish`).
- **Test:** `AddressChangeTest.startWithoutAnInterfaceKeepsThePublishedAddress`.
- **Cost:** A device that moves to `--listen 127.0.0.1` on purpose keeps publishing its earlier addresses.
- **Rejected:** Never publishing loopback would separate two devices on one machine without a network.
