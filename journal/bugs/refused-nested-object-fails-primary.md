# A refused nested object failed its primary

**Found by** an independent test of writes. The second fault was found by reading, and then by the new test.

**How it showed.** A nested object had 70,000 rank features, which the parser takes and Lucene refuses. The write got its 400, and the next refresh cost the shard its primary.

**Cause.** Lucene keeps what it took of a refused block, as deleted documents. A flush sorts each document by the next root, and fails if there is none.
And until a buffer has taken a whole block, it sorts each document by itself. A refused root with a routing key then left its objects behind, where they passed for those of another document.

**Fix.** The writer's order puts documents without a root first (`RootlessFirst`), so a segment has the shape that every release can merge. A root gets the keys of the order last, so a refused one has none and stays with its objects.
Checking more in the parser would have covered only the refusals that we know of. Adding a dummy root afterwards races with flushes, and may go to another thread's buffer.

**Cost.** None in formats. Objects that 0.4.0 has left with another document go at their segment's next merge.

**Test.** `RefusedBlocksTest` has Lucene refuse three kinds of field at any place in a block, with and without routing keys, an index order and a load.
