# Every inner hit was explained as a deleted document

**Found by** an independent test of clients and their answers.

**How it showed.** With `explain`, the explanation had a score of 0.

**Cause.** Lucene's searcher first asks the live documents, among which no nested object is.

**Fix.** `InnerHits` asks the query's weight.

**Cost.** None.

**Test.** `InnerHitExplanationTest`.
