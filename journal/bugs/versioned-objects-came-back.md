# Cleanup undid its own deletes in a bucket that had had versioning

**Found by** an independent test of the operator's tools.

**How it showed.** On MinIO, with versioning suspended as the upgrade asks, every older object of a deleted index stayed readable and was deleted again in each round.

**Cause.** [Removing the delete marker](suspended-versioning-keeps-markers.md) made the older version current again. We knew, and took it for harmless.

**Fix.** After it removes a batch's markers, a delete looks for one of the keys, chosen at random. If that is back, the batch is deleted again and keeps its markers. Old objects that a sample misses are listed again, so a later round gets them. Listing versions would need another permission, and looking for every key would double cleanup's requests.

**Cost.** One more request for each batch on such a bucket. New objects that share a batch with old ones leave a marker.

**Test.** `MinioLeftoversIT.anObjectFromWhenVersioningWasOnStaysDeleted`.
