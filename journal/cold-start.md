# The first join in a new JVM

`JoinWarmUp` was [later removed](phone-budget.md), and [returned with a delay](process-start.md#a-join-after-a-pause).

## Problem

Nearly every real join is the first one of its process. Without preparation, such a join loaded about
1,340 classes and two native libraries between `joinGroup` and the first acknowledgement, and
`joinGroup` took half a second before it could dial.

## Method

A throwaway program started a new JVM (JDK 17, no class data sharing for the library), opened a
device, paused, joined a group of 40 tables and 2,000 rows over loopback, and wrote one row. A pause
of 3 s stands for a user who scans a QR code; no pause stands for an app that is started by a link.
Variants ran alternately, five times each. The 8 cores were shared, at a load of 9 to 17, so the
times are inflated and noisy; the class counts are stable. Cells are the median (minimum-maximum) in
ms from `joinGroup` to the acknowledgement.

## First series: what to warm up

The warm-up started at the end of `Device.open`.

| Warm-up | After 3 s | Classes loaded | No pause |
| --- | --- | --- | --- |
| None | 1,376 (1,209-1,666) | 1,332 | 1,256 (1,100-2,211) |
| Native libraries, one signature and its check | 1,815 (1,263-2,265) | 1,123 | 1,433 (1,255-1,766) |
| A whole join between two temporary engines | 530 (349-793) | 98 | 2,107 (1,590-3,269) |

The guess that native libraries and cryptographic tables dominate was wrong: loading them gained
nothing measurable. The cost is spread over a thousand classes and lambdas, which only running the
code reaches. But the whole join slowed a real one that started at once, by competing with it.

## Second series: when to start and stop

| Start | Cancelled by a real join | After 3 s | No pause |
| --- | --- | --- | --- |
| Never | | 1,697 (994-3,540) | 2,921 (1,125-3,629) |
| End of `open` | Yes | | 2,891 (953-3,695) |
| Beginning of `open`, SQLite first | No | | 2,561 (758-3,004) |
| Beginning of `open`, SQLite first | Yes | 759 (333-2,244) | 1,648 (929-3,714) |

## Decision

`JoinWarmUp` is the last row. After a pause it more than halves the join, and `joinGroup` returns in
56 ms instead of 522 ms. Without a pause the ranges overlap, so no gain is established there. It costs
about 1.4 s of CPU and a few small temporary files, so it runs once per process and only on a device
that has no group yet.

## Third series: a whole `dundb node`

With that warm-up, a node's first join of 20,000 rows still took 1.17 s, against 0.66 s warm. A class-loading trace
showed 300 ms in Netty's HTTP codec and Jackson before the request reached the device. Then the installation took
twice as long as the download, in code that was not yet optimized, with a third of it in decoding and hashing.

Median of five joins on four idle cores, one run each, in seconds:

| Variant | 2,000 rows | 20,000 rows |
| --- | --- | --- |
| Before | 0.65 | 1.17 |
| `ApiWarmUp`, and `ChunkPipeline` decodes the next chunk on another thread | 0.48 | 1.07 |
| The same, with 3,000 rows in the warm-up instead of 500 | | 0.77 |
| The same, with 8,000 rows | 0.40 | 0.85 |
| 8,000 rows, without `ChunkPipeline` | | 0.91 |

The 3,000-row run had quieter neighbours, so it does not rank above 8,000. The pipeline's gain is within the runs'
spread. On busy cores, `ApiWarmUp` alone took 2.24 s to 1.50 s. The warm-up now has 5,000 rows, which gives 0.41 and
0.81 s in docs/performance.md. Its added CPU time at a device's first start was not measured. All of this helps only a
join that starts a few seconds after the process; one that starts at once cancels the warm-up, as before.

## What remains

In one class-loading trace, verifying the signature of BouncyCastle's JAR took about 0.45 s of
`Device.open`.
