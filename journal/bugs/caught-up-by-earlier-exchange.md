# A wait that timed out reported `caught_up`

- **Found by:** a model that tested the clients independently.
- **Symptom:** A short wait returned `caught_up` without a write that preceded the call.
- **Cause:** At the timeout it returned the plain status, which any pending exchange satisfies.
- **Fix:** The returned status is judged by the call's own exchange, in Java and over HTTP.
- **Test:** `JoinTrafficTest#timedOutWaitIgnoresAnExchangeThatBeganBeforeIt`
- **Cost:** Waits shorter than a round trip never succeed.
