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

## Small messages to several neighbours

With fixed neighbours, a device sends each commit on about six sessions, and the symbols of those one-segment blocks were 35-39% of all bytes.
`rig bench group --phases load,isolated`: 40 devices, 20 commits a second, 900 ms, 3% loss, in virtual time; seeds 1 and 2.

| Symbols of a device with three or more busy sessions | Bytes over the minimum | Commit p50; max, s | Heal, s | Its bytes |
| --- | --- | --- | --- | --- |
| Only the device's budget of 31 KB/s | 11.6, 11.5 | 1.8, 2.0; 3.9, 4.2 | 8.5, 8.8 | 13.7, 14.0 |
| Also 5 KB per session, and 50 bytes a second | 8.0, 8.4 | 2.7, 2.7; 5.2, 4.9 | 8.9, 8.3 | 12.8, 12.6 |
| Beyond that, one symbol per 6 segments | 8.3, 8.5 | 1.8, 1.8; 4.1, 3.6 | 9.3, 8.9 | 11.0, 12.9 |
| **One per 12** | 8.0, 8.2 | 1.9, 1.9; 4.2, 3.7 | 8.0, 8.9 | 10.4, 12.2 |

The guess that flooding is its own redundancy was half wrong. A session delivers in order, so at this rate most sessions were waiting for some retransmission.
Their blocks then grew past 24 KB, and got many symbols too late. The sparse symbol needs 12 undelivered segments, so a slow flow on a short path gets none.

The 5 KB protect the start of a session, which a join and a heal wait for, and any rare commit. A host, and a device with one or two busy sessions, keep all
their symbols. Pings and small messages now count toward the loss estimate, which had stayed at 4% on a path without any loss.
