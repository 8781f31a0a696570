# A brief OutOfMemoryError ended sync until a restart

- **Found by:** a model that tested the Java API and JDBC independently.
- **Symptom:** After an app had filled its heap for half a second, writes were acknowledged but never replicated.
- **Cause:** Netty catches a task's failure and logs it. The logging failed too, which ended the event loop, and nothing
  restarts one.
- **Fix:** The loop pauses for 10 ms after an `OutOfMemoryError`, and continues with its sockets and timers.
- **Test:** `EventLoopErrorTest`.
- **Cost:** None.
