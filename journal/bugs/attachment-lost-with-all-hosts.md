# An author stayed `replicated` after all hosts had lost its attachment

- **Found by:** a test with real processes that erased or restored all three hosts.
- **Symptom:** No host had the file, and the author's cache was free to evict the last copy.
- **Cause:** A device offered its attachments again only if its replicated position fell. It does not if another member has already sent the rows.
- **Fix:** After a host's restart, each author asks for its own cached attachments. The age of a host's disk would have been cheaper, but misses a restored image.
- **Test:** `HostedAttachmentsTest.authorUploadsAgainIfAllHostsKeptTheRowsButLostTheFiles`.
- **Cost:** One small stream per connection of a device with such attachments, and one offer for each of them after a restart. The status is wrong until the answer.
