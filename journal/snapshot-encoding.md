# Snapshot encoding: typed columns and a shared vocabulary

## Problem

At 20 Mbit/s and 20,000 rows, each byte per row adds 8 ms to a join. The join floor assumes 78 bytes
per row (JSON arrays, zstd level 3), which is 0.62 s before any version or tombstone. Half of Loro's
1.83 s leaves 0.72 s after two round trips, for transfer and installation together. Earlier probes had
shown that columns alone do not help enough: 82 bytes per row, against 92 by row and 110 as a SQLite file.

All sizes below are exact. Unless stated, the data is the 20,000-row file that the other systems were
measured on, written by one device with a commit every 2 ms.

## Result

`dundb rig bench snapshot` at commit a20561a, in bytes per live row, header included:

| Data | Snapshot | Floor |
| --- | --- | --- |
| Comparison file, 20,000 rows | 48.6 | 77.9 |
| The same, written over a year | 49.7 | 77.9 |
| Comparison file, 2,000 rows | 53.1 | 78.5 |
| Generated, 20,000 rows | 53.5 | 81.9 |
| Generated, 10 updates per row | 63.0 | 81.7 |

About 15 of the 48.6 bytes are the random bits of the UUID keys, which no encoding can remove. Versions
take 2.4 bytes, and recording which cells were updated 1.2.

## Each technique by itself

Each line turns off one technique in a temporary copy of the encoder, which gave 48.7 with all of them.

| Without | Bytes per row | Its gain |
| --- | --- | --- |
| Vocabulary (text in one zstd stream per chunk) | 63.0 | 14.3 |
| Binary UUIDs (as text) | 56.2 | 7.5 |
| Version dictionary (timestamps and salts per row, as differences) | 51.4 | 2.7 |
| Differences of integers (sorted keys, timestamps) | 50.9 | 2.2 |
| Decimal reals (64 bits each) | 50.5 | 1.8 |
| Exponential codes (fixed widths only) | 50.1 | 1.4 |
| Common divisor | 49.4 | 0.8 |
| Dictionaries for repeated values | 49.1 | 0.4 |

Chunks of 48, 192 and 768 KiB of values give 50.0, 48.7 and 48.4. The last step would save 2 ms of
transfer and make the last chunk, whose installation nothing overlaps, up to four times as long.

## Text

The benchmark's text is drawn independently from 300 words, which flatters word-level coding. So a
prototype also coded real text: sentences of the Rust book, lines of Git's changelog, and translated
program messages, each deduplicated and shuffled, as random keys shuffle rows. These are technical texts;
no real organizer data was available. Cells are bytes per value in blocks of 1,400 values, with any
dictionary counted.

| Method | Benchmark | Rust book | Git | German | Russian | Japanese |
| --- | --- | --- | --- | --- | --- | --- |
| Uncompressed | 94.5 | 112.0 | 48.7 | 54.0 | 85.9 | 70.5 |
| zstd 3 | 31.6 | 40.5 | 21.1 | 22.8 | 27.5 | 26.4 |
| zstd 15 | 28.3 | 35.1 | 19.6 | 21.0 | 22.9 | 22.8 |
| zstd 19 | 27.9 | 34.8 | 19.4 | 20.9 | 22.7 | 22.6 |
| zstd 15, trained 32 KiB dictionary | 27.7 | 34.2 | 17.8 | 18.8 | 21.2 | 20.6 |
| zstd 19, one block for everything | 24.3 | 29.2 | 14.9 | 14.9 | 15.8 | 15.5 |
| Vocabulary of tokens seen 4 times, zstd 19 | 17.2 | 27.8 | 15.2 | 17.2 | 17.8 | 22.1 |
| The same, second code bytes in their own stream | 17.1 | 28.0 | 15.1 | 17.1 | 17.7 | 22.0 |
| One stream, case of the first letter inverted | 16.7 | 27.5 | 15.5 | 17.4 | 17.9 | 22.2 |

- **Kept: the vocabulary.** It gains 38% on the benchmark's text, 18-22% on real text with spaces, and
  2% on Japanese. It lost nowhere, so there is one path for text and no fallback. On real text, expect
  about half of the benchmark's gain from it.
- Admitting tokens seen twice gains up to another 5%. Level 15 on the codes and literals gains 3-11%
  over level 3 on real text, and nothing on the benchmark. Both are kept.
- A trained zstd dictionary gains only 2-10%, because it must travel too.
- One stream over all chunks is as good as the vocabulary on real text, and 30% better on Japanese. It
  was rejected because a resumed join would first have to decompress every earlier chunk again.
- Splitting the code bytes gains nothing, and inverting the case wins only on capitalized sentences.
- An entropy coder of our own would not pay: the order-0 entropy of the tokens is 1% below zstd's
  result on the benchmark and 2-5% above it on real text, where zstd also finds repeated phrases.

## Open

Every open of a database draws a new 32-bit salt, which each chunk with one of its versions repeats. A
group whose members write once per app start would pay about 4 more bytes per version (an estimate). No
benchmark models that yet.
