# A one-way link kept `caught_up` false

- **Found by:** a model that tested the transport independently.
- **Symptom:** `sync` failed although all rows were equal.
- **Cause:** A member that heard no answer kept opening sessions, each of which counted as a source.
- **Fix:** A source needs a connection that works in both directions.
- **Test:** `CaughtUpStatusTest#peerThatReceivesNoAnswerDoesNotDelayCaughtUp`
- **Cost:** An incoming session counts one round trip later.
