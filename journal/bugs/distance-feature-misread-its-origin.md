# `distance_feature` misread its origin

**Found by** an independent test of reports.

**How it showed.** With a day as its origin, the next day scored higher than that day. With a number on a field of `epoch_second`, the oldest document won.

**Cause.** The origin was rounded up, and a number was always taken for milliseconds.

**Fix.** `MappedDate.instantOf` reads the origin as it reads a document's value.

**Cost.** Scores differ from OpenSearch for an origin without a time, as the manual says.

**Test.** `CatalogTypesTest.theNearestDateIsTheOriginItself`.
