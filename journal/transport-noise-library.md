# The Noise library, and the cost of a handshake

All timings are from a shared 8-core machine with JDK 17 and a load average of 5 to 17. They vary by up
to a factor of two between runs, so compare only within a table.

## Problem

A host must accept 3,000 reconnects a second, and each is a Noise IK handshake: four X25519 agreements
and one key generation. At the 1.4-1.8 ms of an earlier probe of noise-java, that is five of eight cores.

## Options

- `org.signal.forks:noise-java` 0.1.1 has IK and no dependencies, but brings its own portable X25519,
  GHASH and ChaCha20. The other forks of it that a search found were not measured.
- `com.eatthepath:java-noise` did not resolve from Maven Central.
- Writing IK on BouncyCastle would be short, but it would be an unreviewed handshake.
- **Chosen:** noise-java's state machine, with its `DHState` and `CipherState` interfaces implemented on
  BouncyCastle and the platform's AES-GCM. The library has no setter for them, so `NoisePrimitives` reads
  one private field and sets three. The version is pinned, a shrinker rule keeps the fields, and
  `HandshakerTest` checks interoperation with the unmodified library.

`dundb rig bench handshake` keeps the rejected variants. Thread CPU time, in three alternating rounds:

| Variant | Responder handshake (us) | Encrypt and decrypt 4 KiB (us) |
| --- | --- | --- |
| Unmodified, AESGCM | 1,915, 1,641, 1,768 | 147, 141, 148 |
| Unmodified, ChaChaPoly | 1,376, 1,722, 1,761 | 49, 48, 59 |
| Replaced primitives | 518, 521, 515 | 4.9, 6.9, 6.7 |

The frame column is the gain of the cipher alone. X25519 alone, per agreement, in a quieter minute:
noise-java 225-229 us, JDK 266-282 us, BouncyCastle 75-107 us (key generation 29-40 us), Conscrypt 40-44 us.

Four agreements and a key generation are therefore 0.33-0.47 ms of the 0.52 ms. Conscrypt would save about
0.2 ms more, or 0.6 cores at 3,000 a second, at the price of a native library on hosts and a second code
path. It is the next step if a host's profile asks for it. Caching the static-static agreement would save
a quarter, but only for peers seen since the last restart, and a restart is what causes a storm.

On loopback sockets, a connection that is accepted, authenticated, sent 4 KiB and closed cost the server
process 3.3, 2.0, 1.2, 0.92 and 1.05 ms in five successive batches of 8,000, compilation included. That
suggests three cores at 3,000 a second. The busy machine reached only 940 a second, so the rate itself
is not demonstrated here.

Responder handshakes run on half of the cores behind a bounded queue, not on the event loops, so that a
storm does not delay the heartbeats of connected peers.

## The first handshake in a new JVM

A class-loading log showed no single cause: Netty's channels and buffers, lambda linkage, protobuf and the
JCE each took tens of milliseconds. `WarmUp` runs a handshake and a packet pipeline in memory, on two
threads, when the first transport opens. Milliseconds from `dial` to `onOpen` on loopback, alternating:

| Dial | Without warm-up | With warm-up |
| --- | --- | --- |
| 1.5 s after opening | 519, 321, 337 | 50, 58, 42 |
| At once | 349, 436, 474 | 231, 309, 368 |

`open` itself took 40-240 ms longer with the warm-up, which competes for the class loader. So a process
that dials at once gains nothing overall; the gain needs other work between opening and dialing.
