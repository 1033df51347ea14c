# A deletion whose node died told nobody, and later writes were lost

**Found by** an independent test of the core.

**How it showed.** A node was killed while it stored a swap with `remove_index`. The client's retry got a 404, and the alias showed the new index, so the feed went on. For 7.6 s other nodes acknowledged its writes into the deleted index. Release 0.2.0 did the same.

**Cause.** Only the node that stores a change tells the others and retires the shards. A refused retry did neither, so they learned of it by their own reads, every 10 s.

**Fix.** A change that is refused because something is gone or exists first tells every node. If one does not confirm, a 404 also retires any deleted shards. A node that reads of an unfinished deletion by itself also tells the others, for clients that look and do not retry. Passing on every change so would have many nodes call all others at once.

Until a deletion or its retry has an answer, it is still under way, and a write beside it may be deleted with the index.

**Cost.** Such a refusal takes one more read and a call to each node. A 404 becomes a 503 while a node is out of reach and the store also [holds up a deletion](stuck-deletion-stalls-others.md).

**Test.** `CatalogEditorTest.aRetryThatFindsItsIndexGoneTellsAllOrFinishesTheDeletion`, `BucketCatalogTest.aNodeThatReadsOfAnUntoldDeletionTellsTheOthers`.
