# WebSocket, LAN discovery and fuzzing

## WebSocket behind a reverse proxy

Schools often allow only port 443. One packet per WebSocket message would need a second framing path, with
its own size limits and fragment handling. Carrying the same byte stream as TCP costs four bytes a packet
and shares all of that code. A packet's first byte is always 0, so one port serves both.

Tried behind nginx 1.22.1 with TLS and the proxy directives in `docs/networking.md`. The target and the
dialer both used `wss` to a `dundb relay` process. The dialer had a 20 Mbit/s emulated link, on a busy machine:

| One-way delay | Dial to open (ms) | Until 2 MB had arrived (ms) |
| --- | --- | --- |
| 50 ms | 523, 547, 536 | 1,367, 1,396, 1,367 |
| 900 ms | 7,328, 7,312, 7,268 | 8,167, 8,150, 8,131 |

That is four round trips: TCP, TLS, upgrade and Noise. Sending a small first flight in a header of the upgrade
would save one; it was not built.

### Heals over `wss`

`docs/networking.md` has the method and the present figures. With 12 members and three hosts, on saturated
cores, after partitions of 3, 5, 12 and 20 s:

| Version | 900 ms (s) | 50 ms (s) |
| --- | --- | --- |
| Attempts cancelled after 6 rounds | unfinished, 74.2, 1.9, 11.5 | Not run |
| Three rounds per round trip | 6.6, 21.2, 2.0, 47.9 | 2.0, 67.1, 1.2, 4.8 |
| Also TLS only after the proxy has connected | 15.5, 13.5, 2.1, 15.2; again 15.8, 8.8, 2.2, 9.7 | 5.4, 3.7, 1.3, 4.8 |
| The same, without a second run of this benchmark on those cores | 7.5, 8.3, 2.0, 9.8 | Not run |

- With more than 8 unreachable peers, a device cancelled attempts after 4.5-6 s, before a `wss` connection
  could open. Four members, which stay below that count, healed in at most 8.3 s. `DialingTest` reproduces
  the fault in virtual time.
- The miss at 50 ms needed another cause. During a partition, stack samples showed the event loops busy, one
  with a ClientHello's keys: Netty started TLS as soon as the SOCKS proxy accepted, for attempts that nobody
  would answer. `TunnelActivation` delays that.
- Still sized for TCP: a relay parks a dial for 5 s, less than a `wss` registration takes at 900 ms.

## LAN discovery

Announcing the machine id would reveal no group, but would let anyone follow a child's phone between
networks, and dial it. Announcing a hash per group would reveal which devices belong together. The name is
therefore a nonce and a hash of the nonce and the machine id, which a device tests against the peers that
it is trying to reach. The host name is replaced too.

Two transports in two network namespaces, joined by a veth pair, found each other after 5.0 s and connected.
After a reported network change, that one found its peer again in 3.0 s. The committed tests cover only the
names, because multicast would leave the test machine. JmDNS's own record cache has no limit that DunDB sets.

Full devices whose addresses really changed took 14.6-15.9 s to sync again: JmDNS waits twice for 5 s to
withdraw a name from an address that no longer exists. Closing the old responder on its own thread removed
that wait.

## Fuzzing

Jazzer 0.30.0 ran each target for 10 minutes with a 512 MiB heap, at commit 2d2e175, and found nothing:
`HandshakeFuzzTest` 200,331 inputs, `RelayFuzzTest` 325,457, `SessionFuzzTest` 3,954,690. Netty's client
decoders for proxies and the WebSocket upgrade, and JmDNS, were not fuzzed.
