# A fuzzy text was refused for clauses that only repeat

**Found by** `WordRulesTest` with 2,500 seeds. Of nine queries that Sluice refused, OpenSearch 3.5 refused seven, refused the analyzer of one, and answered one.

**How it showed.** With synonyms, `keyword_repeat` and edge n-grams, four fuzzy words got "at most 1024 clauses".

**Cause.** Equal terms and paths counted once, as in Lucene, but each fuzzy word counted every time: 3,280 here.

**Fix.** They are merged like terms. To count what is left, each stands for the one term that it spells.

**What remains.** OpenSearch counts after expansion, so a word that is near no term is free there. A match's fuzzy words now count in that way here too. But finding out is the costly part, so a query may have only 4,096 of them, and the terms of those beyond 1,024 claim their memory.

**Test.** `RepeatedClausesTest`.
