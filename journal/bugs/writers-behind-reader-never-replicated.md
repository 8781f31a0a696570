# Writers that only a reader connected never reported `replicated`

- **Found by:** a model that tested the known issues independently.
- **Symptom:** Without hosts, waits for `replicated` timed out although another writer had the write.
- **Cause:** Only a direct session carried confirmations.
- **Fix:** Readers forward a request for the device's tips, and a writer's signed `StorageReceipt`.
- **Test:** `StorageReceiptTest#writersThatOnlyReadersConnectReportReplicated`
- **Cost:** Two messages. Only a device without a connected writer asks, at most once a second, and with at most 256 tips.
- **Alternatives:** An unsigned report would let a modified reader fake `replicated`. Unrequested receipts cost the square of
  the group's size per write.
