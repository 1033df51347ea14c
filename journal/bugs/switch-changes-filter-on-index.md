# A switch emptied an alias whose filter named its index

**Found by** an independent test of [the fix that allowed such filters](index-field-refused.md). No release has it.

**How it showed.** An alias had `{"term":{"_index":"own-1"}}` in its filter. After a rebuild into `own-2`, it showed none of those documents.

**Cause.** The switch moved the filter as it was.

**Fix.** A rebuild's start and its switch compile each such filter under both names, and refuse if the two differ. The error says to name an alias, or to give the new filter with the rebuild. We did not rewrite filters, since a name may be in a query string or behind a wildcard.

**Cost.** Such a rebuild is refused until the filter is changed.

**Test.** `RebuildOrderTest.anAliasMovesOnlyIfItsFilterMeansTheSameUnderTheNewName`.
