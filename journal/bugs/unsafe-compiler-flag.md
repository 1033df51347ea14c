# A node ran without the flag that keeps JDK 25 from dropping locks

**Found by** an independent test of the bucket.

**How it showed.** With another launcher, or the flag turned back on, a node started and was green without a word.

**Cause.** Only `bin/sluice` set the flag, and nothing asked the JVM for its value.

**Fix.** A node asks, and refuses to start without it.

**Cost.** Another launcher must pass `-XX:-EstimateArgEscape`.

**Test.** `CompilerFlagIT`.
