# A peer without an address never confirmed a departure

- **Found by:** a model that tested earlier fixes independently.
- **Symptom:** Without hosts, `dundb sync` and `forget(false)` kept failing on a device whose departure a peer had stored.
- **Cause:** The peer closed the session before its confirmation, and only a new dial by the departed device would have
  repeated it.
- **Fix:** The peer confirms before it closes the session.
- **Test:** `ForgetRefusalTest#departureThatAPeerWithoutAnAddressStoredIsDelivered`
- **Cost:** One message. If a cut drops it and the device can dial no member, only `forget(true)` remains.
