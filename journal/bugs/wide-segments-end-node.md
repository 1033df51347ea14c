# Small segments of a wide index filled the heap

**Found by** an independent test of overload.

**How it showed.** 20,000 small listings in 100 shards of 980 fields ended nodes of 1 GB, and ended them again as they opened their shards.

**Cause.** An open segment kept about 900 bytes for each of its fields, however few its documents, and nothing counted that.

**Fix.** Segments now share their fields' names and attributes, and let go of the unpacked descriptions that they were opened from. A heap histogram of the
same load shows about 460 bytes a field. `SegmentMemory` counts what is open on the node. Past an eighth of the heap small segments are merged
into one, and past a quarter writes get a 429 until that has made room. Past half no more are opened, so a copy fails alone and its index can be
deleted. Shards that take little are spared all three.

Primaries [later learned](small-heap-replica.md) how full their replicas' nodes are.

**Cost.** Opening a segment interns its field names. On a crowded node small shards are merged more often.

**Test.** `WideSegmentsTest`, `CrowdedCopyTest`.
