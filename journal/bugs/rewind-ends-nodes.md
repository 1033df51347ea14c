# A rewind of many shards ran nodes out of heap

**Found by** an independent test of the operator's tools.

**How it showed.** One rewind of 64 shards with 1.5 GB of history ended the source's writer, with 512 MB or 1 GB of heap. Once it also ended the nodes that took over, which replay the same chapters.

**Cause.** Each shard read three chapters ahead, outside the ledger, and a rewind starts all its shards on one writer. A history's counts by the second read chapters in the same way. The tester also read that a replay
amends past the limit on amendments. A log is too short for that to matter, but a history is not.

**Fix.** A writer's shards take turns at a few places for chapters (`ChapterRoom`): as many of 4 MB as its log may hold. A shard reads ahead only into places that nobody waits for. Each chapter counts as `requests`, by its
records' size. At the limit on amendments a replay indexes the changed document whole, as a live primary does.

**Cost.** A wide rewind reads 9 to 18 chapters at once, and fewer on a small heap. Chapters that the store keeps refusing hold their places while they are retried.

**Test.** `ChaptersTest`, `ManyEditsTest`.
