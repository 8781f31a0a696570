# Push: who decides, and who posts

## Problem

Nothing could wake an app that was not running. The requirement has five parts that pull against each other: one host posts, within 1 s, also with one host down;
only for a device that is not connected; at most once a minute per device; and the commit path, which runs from the head record, must not get dearer.

## Options

Only the chosen design was built. The others were rejected by the reasons given, not by measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| Who notices a change? | The best-ranked reachable owner | Polls need seconds to find a failed owner, and a returning one would post for every commit that its repair fetches. |
| | **The host that gets the entries from a device** | It is alive by construction, and repairs cause nothing. Three hooks: `HeadReplica.tryHandle`, `LogReceiver` and `SnapshotReceiver`. |
| Who is connected? | Whoever has an open stream | A killed or frozen app keeps its session for seconds, which is exactly the case that push is for. |
| | Whoever's cursor is at the log's end | Devices delay their positions, a watch stream has no cursor, and each owner has only its own. |
| | **Whoever has sent any owner a packet since the change** | The transport's acknowledgement of the entry is that packet, so it costs no byte. It needs a wait of 250 ms. |
| Who keeps the minute? | Each group's host | A device in several groups would get up to one push per host. |
| | A stream from each device to one push host | One more handshake per reconnect. |
| | **A host chosen by the token's hash** | The deciding host tells it the age of the device's last contact, so it needs no connection to the device. |
| Where are tokens? | In the log | Every member would see them, and each change would be a control record at level 2. |
| | **Beside the log, compared in each survey** | A host with a new disk, or one that was down during a registration, heals in the survey that needs the token. The sleeping device cannot help then. |

## Measurements

**Delay**, from the start of the writer's HTTP request to the mock receiver's post. Three host processes and two nodes on loopback, without emulated links, at a load of 31 on 32 cores.
After each post the phone starts, syncs, checks the row, and is killed with SIGKILL. Each commit caused exactly one post.

| Case | Commits | ms |
| --- | --- | --- |
| All hosts up | 5 | 443-512 |
| First commit after SIGKILL of a host, for each of the three | 3 | 656-693 |
| Later commits while that host is down | 6 | 431-446 |

The floor is a few milliseconds. Of the 445 ms, 100 are the window, 250 the wait for acknowledgements, up to 20 the batches between hosts and 50 the batch of the post; a host that has just failed adds a timeout of 200 ms.
They buy batching and fewer needless pushes, and are small beside the delay of FCM and the start of an app.

**Cost of a commit.** In virtual time, with three hosts, 100 groups and four rounds of 1,500 commits, 382b95cc and 9d89dae5 without a push URL send exactly the same number of bytes, and the whole process allocates 1 byte more per commit, of 153 KB.

On real processes: `rig bench fleet` with three hosts of two cores, 1,500 groups and 2,000 commits a second, for 12 s after 30 s of warm-up. The builds alternated while 18 to 27 cores of the machine were busy. The generator was the same build in every run.

| Hosts | Hosts' CPU per commit, µs | Generator, cores | Stolen, cores |
| --- | --- | --- | --- |
| 382b95cc, before push | 1,137; 1,089; 1,307 | 0.58; 0.57; 0.75 | 0.06; 0.08; 0.13 |
| 9d89dae5, no push URL | 1,218; 1,185 | 0.67; 0.65 | 0.21; 0.14 |
| 9d89dae5, with a push URL | 1,266; 1,314 | 0.64; 0.78 | 0.25; 0.28 |

The old build's own runs differ by 20%, and the hosts' cost moves with the generator's, so these runs cannot resolve a difference below that. Runs with a URL cost 4% and 11% more than the preceding ones without.
The load devices have no tokens, so that covers the surveys, but no wake or post. Repeat it on an idle machine, with tokens.

## Wrong guesses

- The wait for a connected device was twice the session's round-trip estimate. A host that has only answered a reconnect has no sample, and its estimate is the initial 2 s, so an app that was killed right after its sync
  was woken after 4.2 s. Counting such a session as 0 ms woke a connected device at 400 ms of round trip instead. The time from the handshake to the session's confirmation serves both.
- Only the host at which a device has synced knew that. On real processes, killing that host delayed the next push to the end of the minute, which no test in virtual time had tried.
  A survey now assumes that the device may have synced until the failure or restart of any owner. That allows one extra push per failure; telling the token's host of each sync would cost a message per reconnect.
- A sync was taken to open a stream. A frozen app that resumes syncs on its old session, and the host forgot that contact with the session, so the next push waited for the end of the minute.
  The host now keeps a session's latest packet when it suspects it.
- A deferral that keeps only its latest change is not enough: with a commit every 130 ms, a device at 1.8 s of round trip never has a contact after that change. It also keeps the first.

## Known gaps

- A pending push is only in memory. Storing it would put a write on the commit path.
- A device that acknowledges an entry and is killed before it has stored it is not woken until the next change.
- A refill copies no tokens. If all three owners lose their disks in turn while a group does not change, its devices get no push until their weekly registration. On real processes, a sync in between did not help.
- A contact on an old session is still lost if that session ends without a suspicion, as by a reset. The next push is then up to a minute late.
- A sync at an owner that misses the surveys before and after it stays unknown, so the next push waits for the end of the minute. One push took 57 s on real processes, seconds after a host had restarted empty; that cause is inferred.
- A restored backup switches to a new key, and the token of its former id stays. In five of five restores on real processes, the device's own first entries woke that token. In one of two other runs, the next change caused no push
  within 6 s; the inferred cause is that such a push had started the minute, and the idle device had sent nothing since. The device should delete the token under its former key.
- Push is not in the simulator's fault mix. `PushTest` runs the production hosts in virtual time with directed faults.
