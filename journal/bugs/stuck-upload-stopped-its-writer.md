# One shard whose upload kept failing stopped every index on its writer

**Found by** an independent test of recorded histories.

**How it showed.** The store failed one shard's large flush. Once the log was full, every other index on that writer got 429s, with health yellow.

**Cause.** The upload was retried for ever, and the shard's unpublished records held back the start of the shared log. Health knew only problems of whole nodes.

**Fix.** The shard forfeits (`StuckUpload`), which keeps its own slots and frees the start. It does so only after 5 s of failures, if it holds back half the log, shares its writer, and a head has been stored meanwhile. Without that last test, an outage of the whole store during a load would fail shards over for nothing. A primary now reports that it refuses writes, and health is then red for its index.

**Cost.** A shard that has forfeited answers no gets until some node can publish it. Its searches go on. A full log can still refuse other shards' writes for those few seconds. An upload that gets no answer at all [took longer](unanswered-upload-holds-up-others.md).

**Test.** `StuckUploadTest`, `ClusterHealthTest.aPrimaryThatRefusesWritesIsRed`.
