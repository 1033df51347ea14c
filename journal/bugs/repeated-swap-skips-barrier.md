# A repeated alias swap was acknowledged without its barrier

**Found by** an independent test of the fix for [writes after a close](writes-after-a-close.md).

**How it showed.** A move of `is_write_index` got `acknowledged: false`. Its repeat got `true`, and writes then landed in the old index.

**Cause.** The barrier went to the write index from before the request, which by then was the new one.

**Fix.** A request that finds one of its additions in place counts as a repeat, and waits for every index that has the alias or that a removal names.

**Cost.** Such a request waits for more primaries.

**Test.** `AliasChangesTest.aRepeatedChangeNarrowsWhatTheFirstDid`.
