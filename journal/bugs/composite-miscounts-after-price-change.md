# After a price changed in place, a composite counted documents in others' buckets

**Found by** an independent test of searches against OpenSearch.

**How it showed.** An index had served ordinary facets, and one price was changed. A composite on the price then put every later document, with its sub-aggregations, in its neighbour's bucket.

**Cause.** The composite read a batch of numbers at once, and took as many values as documents to mean that they were in the documents' order. The copy of a number in the facets' rows gives the changed values last.

**Fix.** The composite asks for each document's value. The method that inferred an order from a count is gone, and the batch read now says that it keeps none. Nothing else had used that method.

**Cost.** One call for each match and numeric source, where there was one for a batch. It was not timed.

**Test.** `CompositePagesTest.aPriceThatChangesInPlaceMovesOnlyItsDocument`.
