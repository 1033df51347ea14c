# A box with its south first had nothing in it, so a deletion removed what was inside

**Found by** an independent test of reports and shapes.

**How it showed.** A deletion of all that is `disjoint` from `BBOX (5, 16, 47, 55)` also deleted the documents in that box.

**Cause.** Lucene's parser of well-known text does not check the order of the latitudes.

**Fix.** They are put in order before it reads them. A refusal would have been right for a query, but documents with such a box have always been indexed as it was meant, and must go on being taken.

**Cost.** None.

**Test.** `GeoShapesTest.bordersBoxesAndCirclesAreReadAsTheyAreMeant`.
