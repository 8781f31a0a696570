# Fuzzing the sync protocol

## Problem

The sync target founded a group and ran a join for each input, and reached 43,572 inputs in 10 minutes. A mutated
entry never passed its signature check, and the fuzzer never played a donor or another host.

## Changes

The rates are from single runs on a loaded machine, so they are approximate.

| Change, in order | Inputs per second | Run |
| --- | --- | --- |
| None | 73 | 600 s |
| Start one replica from a stored disk; check liveness only if its log changed | 158 | 60 s, half of it JIT compilation |
| Turn off libFuzzer's entropic schedule; feature collection took 14% of a profile | 281 | 400 s |
| Do not instrument Protocol Buffers | 737 | 600 s |

The target now also signs unsigned entries and manifests with a writer's key, and has seven pairs of sender and
receiver. Skipping inputs that do not parse would raise the count without testing more, and was not done.
