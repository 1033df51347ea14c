# A saved write got a 503, and clients ran its script again

**Found by** a reading of the manual, and an independent test of rebuilds.

**How it showed.** An update through an alias with `refresh=wait_for` got a 503 `was saved` when a rebuild was switched and its source deleted. The official clients retry a 503.

**Cause.** Four failures that follow the saving were all 503s: of the refresh, of showing `_source` after an inner retry, of finding room for the answer, and a node's stop during the wait.

**Fix.** A wait whose index is deleted ends well: no copy is left to lack the write, and a switch has refreshed its target. An update whose source is gone gets its 200 without `get`. The other failures are 500s, which clients do not retry. A 200 with a failure under `_shards` was rejected, since a 2xx with `refresh` promises that searches show the write.

**Cost.** A program that looked for `was saved` in a 503 must look for the type `saved_write_exception`.

**Test.** The `aSavedWrite` cases of `WriteRouterTest`, and `WriteRequestTest`.
