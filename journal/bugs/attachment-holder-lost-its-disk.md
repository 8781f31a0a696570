# Without hosts, a lost copy of an attachment was never replaced

- **Found by:** review.
- **Symptom:** An attachment stayed `replicated` with one copy.
- **Cause:** Only hosts were asked again for what they had confirmed. A device also counted each sender of an offer as a holder, even one that had only copied the reference.
- **Fix:** A writer verifies a holder at each new session, also one that overlaps the previous one (seed 63000317), after that holder's restart, and daily. A holder that has a restored successor, or is unverified for 30 days, stops counting once another writer is connected.
- **Test:** `AttachmentsTest`, and `ATTACHMENTS_REPLICATE`, which now requires two copies after each heal. For a lost device that is still a member, it makes the markers 31 days old first.
- **Cost:** One offer without content for each attachment and restart of its holder. A destroyed holder looks like an offline one for 30 days, as it does for rows.
