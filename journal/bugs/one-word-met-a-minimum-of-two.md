# One word of `combined_fields` met a minimum of two

**Found by** an independent comparison with OpenSearch.

**How it showed.** `oak` with a `minimum_should_match` of 2 found every document with that word. OpenSearch 3.5.0 finds none.

**Cause.** A minimum applied only to a query of several clauses. That is right for `match`, where OpenSearch ignores it too.

**Fix.** `combined_fields` counts a lone word.

**Cost.** None.

**Test.** `CatalogTypesTest.oneWordOfCombinedFieldsDoesNotMeetAMinimumOfTwo`.
