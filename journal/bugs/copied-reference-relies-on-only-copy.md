# Without hosts, a copied reference was `replicated` with one copy of its attachment

- **Found by:** the simulator, seed 63000092.
- **Symptom:** The author was lost before its upload, and with it the attachment of another device's `replicated` row.
- **Cause:** The author confirmed that device's claim, because it stored the content.
- **Fix:** A device confirms an offer only if it knows a second copy, which can be the sender's.
- **Test:** That seed.
- **Cost:** The copying device repeats its offer until the author's upload has ended.
