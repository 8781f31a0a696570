# After a heap spike, an acknowledged write was never replicated

- **Found by:** a program that fills its heap for half a second while a peer writes; one of two runs of 12 spikes failed.
- **Symptom:** The device stayed connected, but sent nothing until its restart.
- **Cause:** An `OutOfMemoryError` ends a task at any allocation. Two [earlier](heap-spike-ends-network-thread.md) [fixes](heap-spike-loses-group-timer.md)
  each repaired one such place. Reading found four more: a transport timer, a stream's event queue, the watchdog's count and the handshake queue.
  Which of them failed in that run is unknown.
- **Fix:** No list of places can be complete, so `OutOfMemoryRecovery` replaces the state. DunDB's threads record the error without allocating.
  250 ms later, a thread that was started beforehand discards the device's sessions and reloads its groups' engines, and repeats that after any
  further error, with a delay that doubles up to 8 s. The timers and counts that outlive both are safe against a lost task.
- **Test:** `OutOfMemoryPropertyTest` throws the error from random calls to the clock and scheduler. Without the recovery 15 of 100 seeds fail, and with it none.
  `OutOfMemoryRecoveryTest` covers the trigger. The program passed four runs, with 132 spikes in all.
- **Cost:** One parked thread per process, and a reconnect of all groups after each such error. Hosts and relays register no action.
- **Alternatives:** A `SoftReference` would detect errors on any thread, but Android and HotSpot also clear one while memory is plentiful.
