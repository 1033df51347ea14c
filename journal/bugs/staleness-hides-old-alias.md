# An answer through an old alias was reported as fresh

**Found by** an independent test of paused nodes.

**How it showed.** With `max_staleness`, a node that had missed a swap 20 s earlier answered from the old index, with a `staleness_millis` of 1 to 4 s.

**Cause.** The figure was the age of the copies alone.

**Fix.** An answer has `Premises`: what the search read before it asked its shards. The catalog's age counts whenever only `max_staleness` made it acceptable. Counting it always would report up to 10 s on a healthy node, which is told of every change and reads the catalog only that often.

**Cost.** A search with a `max_staleness` over 10 s reads the clock a few times more.

**Test.** `OneViewTest.theReportedAgeIncludesACatalogThatMayHaveMissedAChange`.
