# A phrase that began with a stop word got a 503

**Found by** work on analyzers, within minutes of the change that caused it. No release had it.

**How it showed.** `match_phrase` for "the USB-C", with an analyzer that drops "the", failed with "PhraseWeight requires that the first position is 0".

**Cause.** [Checking a phrase's positions last](../one-pass-search.md) gave Lucene the phrase as it was built. Only rewriting moves its first position to zero, and no random test had an analyzer that leaves gaps.

**Fix.** The phrase is rewritten. The other queries that skip rewriting give Lucene nothing but a term or a range.

**Test.** `ConditionsTest`.
