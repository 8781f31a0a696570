# An export over HTTP/1.0 had no length

- **Found by:** a model that read the code while it tested the clients independently.
- **Symptom:** A client behind an HTTP/1.0 proxy could not tell a truncated file from a complete one.
- **Cause:** Only the end of the connection marked the end of the body.
- **Fix:** The response has a Content-Length unless it is chunked.
- **Test:** `StreamingTest#exportOverHttp10HasALengthThatRevealsATruncation`.
- **Cost:** None.
