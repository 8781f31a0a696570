# Link emulator

## Problem

Benchmarks and the fault test need 50-900 ms of delay, bandwidth caps and silent cuts between real
processes, for hundreds of devices on one machine, without root privileges.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| `tc netem` and network namespaces | Real TCP behavior, but needs root, and cannot separate 150 devices that share a JVM. |
| Delay inside the product's transport | Puts test code on the production path, and the baseline commit could not be measured with a later emulator. |
| One forwarded port per pair of machines | Addresses travel inside invitations and control records, so each machine would need a different view of them. |
| One SOCKS5 proxy; the user name identifies the machine | Chosen. The product needs proxy support anyway, and addresses stay real. |

## Decisions

- **A relayed path crosses the emulator twice.** Each leg therefore has half of its machine's delay.
  Halving everything would also halve the cost of connecting, so that stays one end-to-end round trip.
- **A cut loses bytes for good.** Holding them until the heal would imitate a TCP retransmission with
  no backoff, and old connections would resume at once. That hides the failure detection and redialing
  that the 10-second promise depends on. For the same reason a connection attempt made during a cut
  never completes.
- **Bandwidth is reserved in virtual time,** from when a segment became ready and not from when the
  timer fired. Netty's NIO timers round up to a millisecond, and an 8 KiB segment takes 3.3 ms at
  20 Mbit/s, so pacing by the timer would lose part of the link at every segment.
- **Four threads move the bytes.** The first version had one, to avoid locks. It averaged a third of a
  core over a 40-device fault test, whose connection attempts come in bursts during partitions.
- **At most 6,000 unanswered attempts stay open.** Forty isolated members make 11,000, and as many
  again at the heal, which exceeded 20,000 file descriptors. The oldest is closed, as by a timeout.
- **`rig relay` is the unchanged relay behind a forwarded port.** The handshake hides the dialer's key
  from a relay, so it can treat only sockets, not machines. Partitions between chosen machines need
  the proxy.

## Accuracy

A plain socket client connected, sent one byte and read the response, at 50 ms and 20 Mbit/s; 15 runs
each, on 8 cores with a load average of 11.

| Response | Model | Minimum | Median |
| --- | --- | --- | --- |
| 1 byte | 200 ms | 206 ms | 211 ms |
| 1.5 MB | 800 ms | 809 ms | 816 ms |

The emulator is never early, so its error counts against the product.
