# Finding a writer that the invitation does not name

Any synced writer may admit with an unlimited writer or reader invitation, but a joiner knew only the hosts, the inviter and, without
hosts, two more writers. With those down, 7 of the 10 cases of `AnyWriterJoinTest` never joined.

## Options

Only the last two were built.

| Option | Later writers | Cost |
| --- | --- | --- |
| Name every writer in the invitation | No | At least 43 characters each, of 512 |
| Writers register a second key, derived from the invitation | Yes | A socket and its keepalives per invitation and relay |
| The relay lists writers under a token for each invitation | Yes | A teacher's 300 personal invitations need 300 tokens on each writer |
| One token for the group id | Yes | The id is in URLs and logs, and would reveal the writers' keys |
| **One token for the group id and the inviter's key** | Yes | 20 bytes for each inviter, once |
| **Name two writers that share no relay with the inviter** | No | Needed where there is no relay; dropped if the text would exceed 512 characters |

Invitations of 0.1.0 hold both inputs of the token, so they gain the lookup too.

## Decisions

- **No packet of its own.** A changed list replaces the next keepalive, which also repeats it until it is confirmed. In 10 minutes, a listed
  machine sends as many packets as an unlisted one, and at most 120 more bytes (`RelayDirectoryTest`). The price is that a machine
  that was already registered is listed up to 25 s late.
- **That packet has no signature.** The first version sent a whole registration proof. It signed the ticket that is valid once on any other
  connection, so an eavesdropper could have taken over the registration. This was found by reading, before any run.
- **A tag beside each token.** Without it a relay could return its own key, and would receive the join request with the group id.
- **A found writer cannot end a join.** Former members can compute tags, and a rejection is stored for good. Its expiry reports
  do not count either, because the reporter states the quorum.
- **The lookup starts after 5 s without progress**, or when every dial has been refused. A donor at 900 ms answers over TCP after 3.6 s. Starting
  with the hedge at 300 ms would add a lookup and up to eight dials to every join on a slow link.

In virtual time, with silent hosts and inviter, a join takes at most 5.1 s and three round trips.

## Not covered

- A writer that shares no relay with the invitation, and is not one of the two named ones. Nothing in the invitation leads to it.
- The older listings of a device with more than 36, which is what one datagram holds.
