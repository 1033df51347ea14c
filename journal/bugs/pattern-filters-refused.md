# Facets with prefixes or fuzzy words were refused for memory that they never took

**Found by** an independent test of clients and answers. It came from [an earlier fix](aggregations-bound-uncounted.md).

**How it showed.** On a heap of 1 GB, 30 `filter` aggregations of `w1*` over 400 fields of 100 documents got a 413. Of 40 searches whose 35 facets each had six fuzzy words in 12 fields, 7 got a 429. Release 0.2.0 answered all.

**Cause.** `OpenFilters` claimed 17 lists of 3 KB for each such clause, whatever it stood for.

**Fix.** A fuzzy word is claimed by the terms that it expands to in the shard. A prefix, pattern or list of terms was at first claimed by those that Lucene would keep open in the worst segment.
We measured what one takes: 1.3 KB in lean postings, and up to 5.7 KB in Lucene's. So the old claim was too low for large segments, and for a fuzzy word with over 16 terms.
Each thread that helps with a count opens the filters too, unclaimed, so filters of over 4 MB are now left to one thread. We found that by reading, and could not make it end a node.

That still claimed a clause that is never opened, because an earlier one matched every document. So 100 filters of `w*` over 400 fields with 15 such terms each got a 413 on 1 GB.
A pattern is now [claimed as it is opened](wide-clauses-end-node.md), and not estimated. A fuzzy word's terms are still claimed beforehand.

**Test.** `SearchMemoryTest.butNotForTermsThatTheyDoNotKeepOpen`, `aClauseThatIsNeverOpenedIsNotClaimedForItsTerms`, `soArePrefixesAndWildcards`, `aPatternTakesMoreInALargeSegment`, `filtersThatTakeMuchAreLeftToOneThread` and `aHelperThatCameBeforeTheyWereOpenClaimsItsOwnAndLeaves`. `soAreThoseThatStandForSeveralTerms` demanded 16 lists where Lucene opens one. It keeps its limits, with filters that differ and documents that have the terms.
