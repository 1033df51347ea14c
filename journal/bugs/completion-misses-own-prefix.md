# A completion was not suggested for its own first word

**Found by** an independent test of searches.

**How it showed.** With `asciifolding` and `preserve_original`, a title with eleven accented words was found only without the first accent.

**Cause.** Lucene was asked for 256 forms and expected to throw past that, but it just stops.

**Fix.** It makes OpenSearch's 10,000. A text with more is cut as it is there: refusing it would refuse documents that both engines take.

**Cost.** Such a text takes up to 39 times as many terms. Documents that are already indexed gain them when they are written again.

**Test.** `CompletionFormsTest`.
