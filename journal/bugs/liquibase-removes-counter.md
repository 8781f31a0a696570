# Liquibase's addColumn turned counters into plain integers

- **Found by:** A model that tested the clients and JDBC tools independently.
- **Symptom:** Concurrent increments of 20 and 3 on 100 gave 103.
- **Cause:** Liquibase omits the word COUNTER from the copy, and the rebuild accepted that.
- **Fix:** An integer column that continues a counter is a counter, and inherits a missing default. Another affinity ends the counter.
- **Test:** `RebuildRecognitionTest#counterStaysACounter`.
- **Cost:** A rebuild cannot make a counter a plain integer column.
- **Rejected:** Refusing another affinity, which `CounterTest` expects to work.
