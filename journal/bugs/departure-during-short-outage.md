# A departure during a short outage withheld a key

- **Found by:** a rerun of the case of [a departure that withheld a key](departure-withholds-key.md).
- **Symptom:** A device wrote under a new key and left during an outage of about a second. A member that had joined meanwhile
  could not decrypt the write.
- **Cause:** The departure waited for a caught-up session, but a session that outlasts an outage stays caught up.
- **Fix:** A departure requests an exchange, and waits for its answer if a key is unreplicated.
- **Test:** `StatusClaimTest#departureDuringAShortOutageWaitsForTheMembersThatJoinedMeanwhile`
- **Cost:** One round trip for such a departure.
