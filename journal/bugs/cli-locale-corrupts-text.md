# The CLI stored corrupted text in a locale that is not installed

- **Found by:** a model that tested the clients independently.
- **Symptom:** With `LANG=en_US.UTF-8` in a minimal container, each non-ASCII byte of an argument was stored as U+FFFD.
- **Cause:** The launcher corrected only the locale names C and POSIX, but the JVM also decodes as ASCII if any locale
  variable is invalid.
- **Fix:** The launcher asks `locale charmap`. `Main` refuses an argument with U+FFFD, which also covers invalid UTF-8.
- **Test:** `LauncherTest`, `UserCommandsTest#argumentThatTheJvmCouldNotDecodeIsRefused`.
- **Cost:** A real U+FFFD needs standard input, a file or `char(65533)`.
