# A scroll ended early or repeated hits when its mapping changed

**Found by** an independent test of searches.

**How it showed.** A scroll sorted by an unmapped field ended after 30 of 300 hits once a write had mapped that field. A new `search_analyzer` repeated 30 hits.

**Cause.** A view held its checkpoint, but each page was compiled with the newest mapping.

**Fix.** The node that holds a shard's view keeps the definition of its first search with it, for scrolls and points in time alike. Replaced definitions count towards the memory that views may keep. The fetch round of a plain search still takes the newest mapping: its hits and their order are fixed by then.

**Cost.** A field that is mapped after a point in time was opened is unmapped in it.

**Test.** `FixedViewTest`: `aScrollKeepsItsMapping`, `aPointInTimeKeepsItsMapping`.
