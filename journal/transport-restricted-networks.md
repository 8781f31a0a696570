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

That is four round trips: TCP, TLS, upgrade and Noise. The two extra ones add 3.6 s at 900 ms, more than the
1.6 s that the 10-second heal has spare, so expect `wss` to miss it at that delay. Neither a whole join nor a
heal has been measured over `wss`. Sending a small first flight in a header of the upgrade would save one
round trip; it was not built.

## LAN discovery

Announcing the machine id would reveal no group, but would let anyone follow a child's phone between
networks, and dial it. Announcing a hash per group would reveal which devices belong together. The name is
therefore a nonce and a hash of the nonce and the machine id, which a device tests against the peers that
it is trying to reach. The host name is replaced too.

Two transports in two network namespaces, joined by a veth pair, found each other after 5.0 s and connected.
After a reported network change, that one found its peer again in 3.0 s. The committed tests cover only the
names, because multicast would leave the test machine. JmDNS's own record cache has no limit that DunDB sets.

## Fuzzing

Jazzer 0.30.0 ran each target for 10 minutes with a 512 MiB heap, at commit 2d2e175, and found nothing:
`HandshakeFuzzTest` 200,331 inputs, `RelayFuzzTest` 325,457, `SessionFuzzTest` 3,954,690. Netty's client
decoders for proxies and the WebSocket upgrade, and JmDNS, were not fuzzed.
