# Odd values that OpenSearch takes were refused or dropped

**Found by** independent comparisons with OpenSearch 3.5.

**How it showed.** With `ignore_malformed`, a shop at longitude 286 got 201, and no geo query found it. With `mapping.ignore_malformed`, `"yes"` for a boolean got 400. So did an unmapped `null` in an object that inherits `strict`.

**Cause.** Three rules of OpenSearch's were missing. It wraps a place round the globe instead of skipping it. Its setting covers types that have no such parameter: trying each type, we found keywords, texts and `rank_feature` too.
And for a `null` it asks only the object's own `dynamic`.

**Fix.** The same rules. A node of 0.4.0 could not replay a document that it would refuse, so the last two apply only from feature level 2.

**Cost.** A place that 0.4.0 dropped is found only once its document is indexed whole, as by a rebuild. Under `strict_allow_templates` an unmapped `null` or empty list still passes, where OpenSearch mostly refuses it.

**Test.** `ToleratedValuesTest`.
