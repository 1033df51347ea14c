# Neither of two unusable synonym rules could be deleted

**Found by** an independent test of relevance.

**How it showed.** An index came to name a set with two rules that its stop words made unusable. Deleting either got a 400 that named the other, and so did adding a sound rule.

**Cause.** A change of one rule stores the whole set again, and the check refused the first unusable rule of the whole set.

**Fix.** A compiled set lists all of its unusable rules. A change is refused only for one that the present version does not have, as with [the catalog's rules](../catalog-rules.md).

**Cost.** The list is kept with the compiled set, and counted in its size.

**Test.** `CatalogRulesIT.rulesThatAnIndexLeavesOutAlreadyStopNoChangeOfTheirSet`.
