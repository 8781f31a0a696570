# What the review of transport version 2 found

**Problem.** Version 2 replaced the link and the relay, and their tests went with them. Those properties were restored
against the new code, with forged packets and modified peers added. Times are virtual, at 900 ms of one-way delay.

| Fault | Evidence | Choice, and what was rejected |
| --- | --- | --- |
| One dialed address could stop the handshake on all others | A forged response, or a reset with the dial id | Rebuild the Noise state from the same ephemeral key, and reassemble per channel. A handshake per address would open each stream several times. |
| A relay forwarded without limit to a forged dialer | 11,700 bytes for 2,034 | Mask the instance per IP address, so that the dialer's next packet is the proof. A mask per port would cost a round trip at each NAT rebinding. |
| Unauthorized sessions were bounded only by their count, 250,000 | Read: each kept 128 segments and 1,024 ranges outside its quota. 4,488 unacknowledged refusals accumulated. | 16 segments, 64 ranges, and a share of the heap. Charging every packet would stall a session at its quota. |
| An unpadded attempt allowed no data at all | A 5-byte answer missed its round trip | Pad each part to 430 bytes. |
| After that padding, a device received its backlog from three hosts | 127,546 bytes for 40,000; the first host's round came 367 ms late | The first packet after a cut repeats every search, not only the slowed ones. |
| A relayed session stayed suspected on a working path | It expired after the heal | Ping the active path whenever the peer has been heard since the last ping. |
| A NAT rebinding during a download raised suspicion | Data arrived while acknowledgements did not | Challenge a new path at once, and count the wait from the latest sign of life. Restarting the wait at a change of path failed, because the initiator sees none. |
| Sockets leaked | 607 after 10 minutes at an address that answers garbage; one at a clock jump during a search | 48 channels per address, and none after the close. |

**Open.** 150 parallel transfers of 200 KB over UDP on a 5 Mbit/s uplink took 84 s against a floor of 48 s before these
changes, and lost 24 sessions after the first of them. Those alternated between UDP and TCP, because each new round
outdated the answer that waited in a TCP queue.
A reported network change during a download at 1 Mbit/s resumes within two round trips,
but both ends can be suspected for a moment.

## Name lookups

Milliseconds until `HostResolver` succeeds after an outage of 0.3 s, with one attempt a second (OpenJDK 17, one run each):

| Outage | Milliseconds |
| --- | --- |
| A mock name server answers SERVFAIL | 1,016 |
| It discards queries: one shared lookup / up to four with different spellings | 5,016 / 1,021 |
| `jdk.net.hosts.file` lacks the name: default cache / negative TTL of 0, as in the `dundb` command | 10,061 / 1,039 |

The resolver now retries by itself for 4 s, after a quarter of the time that has passed, and at least 50 ms. In virtual time it succeeds
after 312 ms with SERVFAIL. A lost query blocks a thread for 5 s, so those are repeated only at doubling times, which gives 390 ms. A name that has
failed for 4 s gets no such retries again, because an offline phone would never stop. With the hosts file and a negative TTL of 0, five warm joins
on loopback took 383-486 ms in all, on a machine with a load of about 30.

Another spelling does not help with that hosts file, so an app that uses one must set the TTL itself.
