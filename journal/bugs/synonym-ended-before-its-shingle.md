# A synonym ended before its shingle began

**Found by** an independent test of relevance features.

**How it showed.** On a `search_as_you_type` field, a search got a 400 about offsets if its third or a later word had a synonym.

**Cause.** `WholeGraphFilter` gave a synonym no offsets, so the shingle that it ended ran backwards.

**Fix.** A synonym takes the furthest offsets of the words before it, so they never go back, whichever step follows.

**Cost.** None.

**Test.** `SynonymsAsWrittenTest.aSynonymCanEndAShingle`.
