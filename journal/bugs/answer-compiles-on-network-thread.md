# An aggregation's answer compiled synonyms on a network thread

**Found by** a review of [the same fix for writes](write-compiles-on-network-thread.md).

**How it showed.** A node that held no shard of an index with 8,000 synonym rules gathered an aggregation on it. Its `/_ready` waited 1.1 s.

**Cause.** Showing buckets needs the mapping, which was compiled where the last part arrived.

**Fix.** `Answers` has it compiled first, on the threads that do so for other requests. A mapping without analysis is still compiled in place.

**Cost.** A look-up for each shard of a search with aggregations.

**Test.** `SlowSearchTest.aNodeThatOnlyGathersCompilesAnalysisOnAThreadOfItsOwn`.
