# One document filled several completions

**Found by** a lead from an independent test of searches, checked against OpenSearch 3.5.

**How it showed.** With `skip_duplicates`, a document with two inputs was suggested twice. OpenSearch suggests it once.

**Cause.** Distinct texts took the place of distinct documents.

**Fix.** The best are taken up to the first repeated document, and the rest are searched for again without those texts and documents. Dropping rivals of both kinds in one pass would lose a text that a weaker document also has.

**Cost.** One more pass for each repeated document among the best.

**Test.** `DistinctCompletionsTest`.
