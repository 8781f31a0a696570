# A paused host held its devices for two connect timeouts

- **Found by:** simulator seed 90001386.
- **Symptom:** A host with many groups resumed while another owner was unreachable, and answered no reconnect for 10 s.
- **Cause:** It repeats a failed first poll after a pause, because that may have used a connection that the peer had closed. It also repeated one that had
  waited 5 s for a new connection.
- **Fix:** A poll that fails by its connect timeout is not repeated. The seed's heal fell from 16.8 to 11.8 s; the rest is [open](../late-heals.md#the-open-seeds).
- **Test:** `ManyGroupsTest#pausedHostWaitsOneConnectTimeoutForAnOwnerThatItCannotReach`, which fails without the fix.
