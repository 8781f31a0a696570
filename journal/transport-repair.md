# Repair symbols

## Problem

At 3% of loss, nearly every flight loses a packet, and a retransmission costs 1.8 s on `worst`.

## The code

No maintained Java library was found: Backblaze's Reed-Solomon code and OpenRQ are the known ones, and a short search found
no release of either on Maven Central. `ErasureCode` is a Cauchy Reed-Solomon code of 190 lines.

| Option | Assessment |
| --- | --- |
| Multiplication tables | One lookup per byte and repair symbol: about 20 million for 1.38 MB. Not built. |
| A random binary code | Eight times fewer XORs, but about ten repair symbols for a block of 30 where five suffice. A small group's answer has room for six. Not built. |
| **Horner's rule over the coefficients' bits** | Four XOR passes per source and repair symbol, on `long` arrays that the JIT vectorizes. The same routine decodes. |

Repair covers *segments* of the session, not of each stream, and a session delivers them in order. One loss therefore
delays all its streams until it is repaired. In return there is one sequence number, and no reassembly per stream. Pings and
acknowledgements are outside that order.

## How many

A block gets as many symbols as keep its chance of needing a retransmission below (25 ms / RTT)², and at least 0.1% is
tolerated. So a data center gets none, and a single commit on `worst` gets two. The loss rate starts at 4%, with the weight
of 100 packets.

Virtual time, seconds, p50 / p99 of 100 seeds, and the sent IP bytes over the size:

| Assumed loss | Link | 35 KB | 150 KB | 1.38 MB |
| --- | --- | --- | --- | --- |
| No repair | `worst` | 3.63 / 5.68, 1.17x | 5.46 / 7.50, 1.12x | 7.45 / 9.61, 1.09x |
| 1% | `worst` | 1.83 / 3.63, 1.25x | 3.65 / 5.44, 1.14x | 5.56 / 6.04, 1.14x |
| **4%** | `worst` | 1.83 / 1.83, 1.35x | 3.65 / 3.66, 1.20x | 4.27 / 4.32, 1.20x |
| **4%** | with bursts of 3 and jitter | 1.86 / 3.70, 1.34x | 3.73 / 5.52, 1.19x | 4.98 / 6.74, 1.20x |
| 8% | with bursts of 3 and jitter | 1.86 / 3.67, 1.48x | 3.72 / 3.80, 1.25x | 4.70 / 7.13, 1.27x |

8% helps only the middle size under bursts, and costs every join 6% more bytes.

Symbols follow each block of 128 segments, not the whole transfer, so that the joiner installs chunks while later ones
arrive. A block gets none while more than 1.5 windows are queued behind it, because its retransmissions then cost no time.
That saves 3% of the bytes and 2-3% of the time for 1.38 MB on `broadband` and `narrow`.

## Bursts

Bursts of three packets give a block's losses five times the variance, so on `worst` with bursts and jitter a fifth of the
1.38 MB transfers needed a retransmission. Once all data has left, each undelivered block now gets the further symbols that
twice the loss rate would need. They use an idle path, so unlike the 8% above they delay nothing. They are omitted on a
shared bottleneck and below a window of 400 KB: at 0.5 Mbit/s they raised 50 KB from 1.56x to 1.64x, past the byte target.

| `worst` with bursts and jitter | Over the budget | p99 over the budget | Sent |
| --- | --- | --- | --- |
| 165 KB, 500 seeds: without, with | 5.6%, 1.2% | 1.42, 1.19 | 1.19x, 1.25x |
| 1.38 MB, 100 seeds: without, with | 41%, 21% | 1.77, 1.41 | 1.20x, 1.27x |

Most of the rest is [a rate that jitter has distorted](transport-rate-control.md). Not built: interleaving four blocks, which
delays the installation of the last 600 KB; and one code over the whole transfer, which needs about half the symbols but five
times the donor's CPU.
