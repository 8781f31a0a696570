# Event streams stayed open after `forget`

- **Found by:** a model that checked clients' histories against the promises.
- **Symptom:** After a new join, a client got only keep-alive comments.
- **Cause:** Nothing told the HTTP routes that their subscriptions had ended.
- **Fix:** `Group.watchClose` does, and the streams end.
- **Test:** `StreamingTest#eventStreamsEndWhenTheirGroupIsForgotten`.
- **Cost:** None.
