# The terms of deleted documents used up `max_expansions`

**Found by** the heavy mix, whose [fuzzy totals differed](fuzzy-totals-differ.md) after updates. It was taken for a rule then, since OpenSearch does the same.

**How it showed.** With "lama" and "lamb" deleted, `lamp` with two expansions missed "lamz" until a merge. So the same documents gave other hits at another time. The last word of `match_phrase_prefix` had the same fault.

**Cause.** A segment's dictionary keeps a term when its documents are deleted.

**Fix.** A full expansion takes only terms that a live document has (`LiveTerms`, and `ShardTerm.isLive` for terms in memory). We first meant to skip dead terms in each segment. That would lower the frequency of a term that is live in another, and change its score.

**Cost.** None unless the expansion is full. Then each term is looked at: by its counts if those exceed a segment's deletions, and else by its first postings. An expansion that Lucene makes is made again if it has a dead term. After deletions Sluice can now find more than OpenSearch does.

**Test.** `ExpansionsTest` compares fuzzy words and both forms of an unfinished phrase with a model, amid updates, with and without the terms in memory.
