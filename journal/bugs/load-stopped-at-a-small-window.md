# A load stopped at a small result window

**Found by** an independent test of clients and tools.

**How it showed.** `sluice load --routing-field` could not be run again on an index whose `max_result_window` or `max_terms_count` was 100.

**Cause.** It looked up 1,000 ids in each search.

**Fix.** A 400 halves that number for the rest of the load. Reading the settings would need a right that a loader may lack.

**Cost.** A few refused searches at the start.

**Test.** `LoadIT.anIndexThatAllowsFewHitsCanBeLoadedAgain`.
