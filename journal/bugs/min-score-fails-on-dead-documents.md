# A score function failed on documents that no search can find

**Found by** an independent test of searches.

**How it showed.** With `min_score` and an aggregation or `collapse`, a `script_score` got a 400, though every live document had the script's field.

**Cause.** Lucene confirms a match, and so scores it, before it asks whether the document is live. The script ran on deleted documents and nested objects.

**Fix.** Score scripts and `field_value_factor` use the guard that script filters had, now `Descent.livingAt`.

**Cost.** One test of a bit for each document that a script scores. `field_value_factor` asks only before it would fail.

**Test.** `MinScoreTest`.
