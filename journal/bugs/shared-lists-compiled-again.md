# A list that many analyzers named was compiled for each

**Found by** an independent test of limits and memory.

**How it showed.** A stop list of 50,000 words in 800 analyzers ended a node. A synonym list of 0.7 MB in eight analyzers, which 0.2.0 took, was refused.

**Cause.** Each mention built its filter anew. Only synonyms were metered, under the 64 MB of a query, and what their builder freed was never given back.

**Fix.** An index's steps are built once. Synonyms go through the steps ahead of them, so they are built once for each different run of those. New settings have a meter of
their own, which follows the heap and tells what stays from what is freed. Stored settings are compiled with no meter at all.

**Cost.** None.

**Test.** `SharedStepsTest`.
