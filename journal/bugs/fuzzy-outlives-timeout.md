# A fuzzy search was not stopped by its `timeout`

**Found by** an independent stress test.

**How it showed.** Four searches of 1,000 long fuzzy words kept every search thread 30 s after their 503s.

**Cause.** Lucene builds the automata as it rewrites, where nothing checked for cancellation.

**Fix.** Each fuzzy word checks before it is expanded. Prefixes, wildcards and regular expressions check as they walk a segment's terms. A highlighter keeps all its fuzzy automata at once, so those count against 16 MiB.

**Cost.** A check for every 16 terms that a pattern matches. A highlighted fuzzy word is compiled once more.

**Test.** `LongRewritesTest`.
