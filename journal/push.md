# Push: who decides, and who posts

## Problem

Nothing could wake an app that was not running. The requirement has five parts that pull against each other: one host posts, within 1 s, also with one host down;
only for a device that is not connected; at most once a minute per device; and the commit path, which runs from the head record, must not get dearer.

## Options

Only the chosen design was built. The others were rejected by the reasons given, not by measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| Who notices a change? | The best-ranked reachable owner | Polls need seconds to find a failed owner, and a returning one would post for every commit that its repair fetches. |
| | **The host that gets the entries from a device** | It is alive by construction, and repairs cause nothing. Two hooks: `HeadReplica.tryHandle` and `LogReceiver`. |
| Who is connected? | Whoever has an open stream | A killed or frozen app keeps its session for seconds, which is exactly the case that push is for. |
| | Whoever's cursor is at the log's end | Devices delay their positions, a watch stream has no cursor, and each owner has only its own. |
| | **Whoever has sent any owner a packet since the change** | The transport's acknowledgement of the entry is that packet, so it costs no byte. It needs a wait of 250 ms. |
| Who keeps the minute? | Each group's host | A device in several groups would get up to one push per host. |
| | A stream from each device to one push host | One more handshake per reconnect. |
| | **A host chosen by the token's hash** | The deciding host tells it the age of the device's last contact, so it needs no connection to the device. |
| Where are tokens? | In the log | Every member would see them, and each change would be a control record at level 2. |
| | **Beside the log, compared in each survey** | A host with a new disk, or one that was down during a registration, heals in the survey that needs the token. The sleeping device cannot help then. |

## Wrong guesses

- The wait for a connected device was twice the session's round-trip estimate. A host that has only answered a reconnect has no sample, and its estimate is the initial 2 s, so an app that was killed right after its sync
  was woken after 4.2 s. Counting such a session as 0 ms woke a connected device at 400 ms of round trip instead. The time from the handshake to the session's confirmation serves both.
- Only the host at which a device has synced knew that. On real processes, killing that host delayed the next push to the end of the minute, which no test in virtual time had tried.
  A survey now assumes that the device may have synced until the failure or restart of any owner. That allows one extra push per failure; telling the token's host of each sync would cost a message per reconnect.
- A deferral that keeps only its latest change is not enough: with a commit every 130 ms, a device at 1.8 s of round trip never has a contact after that change. It also keeps the first.

## Known gaps

- A pending push is only in memory. Storing it would put a write on the commit path.
- Commits that reach a host only inside a snapshot cause no push.
- A device that acknowledges an entry and is killed before it has stored it is not woken until the next change.
- Push is not in the simulator's fault mix. `PushTest` runs the production hosts in virtual time with directed faults.
