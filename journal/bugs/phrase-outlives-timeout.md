# A phrase ran on after its timeout, and took every search thread

**Found by** an independent test of [the same fix for synonyms](synonym-phrase-outlives-timeout.md).

**How it showed.** One document had `ha` 100,000 times. Ten searches for a phrase of 1,000 `ha` with `slop` each got their 503 on time. 20 s later their work still ran, and a search of another index got a 503.

**Cause.** Lucene stops only between documents. The earlier fix checked in only from our own matcher.

**Fix.** Searches and deletions by query run their phrases on a view of the segments that checks in as positions are read (`StoppableSearcher`).

That was our whole first plan, and it misses phrases with one-word synonyms. For those Lucene copies every position of a document first, outside the memory budget, and then matches without reading.
So the copies are claimed, and a match that would take over 2 billion steps is a 400 before it begins. A matcher of our own could be stopped instead, but would have to give Lucene's scores for repeated words.

We then claimed only the largest segment's copies. An independent test ended a node with 8 cores, whose threads share a count and each had one. Now each thread claims its own, also in a phrase over longer synonyms.

Another test got around the view with a `boost`, since Lucene weighs a boosted query without asking the searcher. The searcher now looks inside it.

**Cost.** One more call for each position of a word that often repeats, and a few small objects for each phrase and segment.

**Test.** `StoppableSearcherTest`.
