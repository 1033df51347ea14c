# A `knn` two levels deep matched one middle object of each document

**Found by** an independent test of searches.

**How it showed.** A search for a red variant with a near photo found none of 8 listings, since the nearest photo of each was of its blue variant.

**Cause.** Vectors were grouped by their root. OpenSearch groups them by the documents that the enclosing `nested` query matches.

**Fix.** The compiler passes that level on, and `KnnFilter.eligible` groups by it.

**Cost.** Inside two `nested` queries `k` counts middle objects, so the same `k` may find fewer documents.

**Test.** `KnnSearchTest.deepVectorsCountByTheObjectOfTheEnclosingQuery`.
