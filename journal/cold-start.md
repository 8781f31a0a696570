# The first join in a new JVM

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

## What remains

In one class-loading trace, verifying the signature of BouncyCastle's JAR took about 0.45 s of
`Device.open`. After the warm-up, the longest intervals were the installation of the snapshot and the
application of later commits.
