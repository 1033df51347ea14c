# One call of the script library could run for ever

**Found by** independent tests of stress and of guards.

**How it showed.** A search that compared two maps, each with such a map as its only key, 60 deep, took a core for good. `toLowerCase` of 131,072 sigmas held a shard's writes.

**Cause.** The library paid by an estimate and then called the JDK, which nothing can stop. The JDK looks a key up twice if its value is null, and its changes of case are quadratic for `Σ`, `İ` and `ß`. The clock counted at most 1 s of any one call.

**Fix.**

- `Values` compares collections itself, a step at a time. Before a table gets a collection as a key, it is asked for a stand-in that pays for each comparison. So collisions, and keys that have grown since they were stored, are counted and not estimated. A set may now be a key.
- `LetterCase` gives the JDK 64 characters at a time, also for `%S` in a format. Whether a sigma ends its word is decided by the 32 characters on each side.
- After a gap of over 1 s, the clock goes by the thread's time on a core. So slow calls after a script's first millisecond count in full, and a pause of the process still does not.

A first version paid for a key's hash only in that look-up. An empty `HashMap` does not hash what it is asked for, and `LimitsTest` never ended. A second really looked such keys up twice. It ended at the limit of steps, but on a busy machine that outlasted a search's timeout of 500 ms. Now the second look-up is only paid for.

**Cost.** A key that is a collection is looked up twice. Strings and numbers are not.

**Test.** `LibraryWorkTest` calls each row of the table that takes texts or collections with awkward ones, at sizes n and 4n. It counts comparisons and allocated bytes against steps. Also `StopwatchTest`, `LetterCaseTest` and `LimitsTest`.
