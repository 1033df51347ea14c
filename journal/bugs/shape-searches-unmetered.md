# Searches by detailed shapes ended a node, or outlived their time-outs

**Found by** an independent stress test.

**How it showed.** One search with 98 lines of 9,990 points, over twelve indices, ran a heap of 512 MB out. Searches by a jagged polygon kept all cores busy long after their time-outs.

**Cause.** A shape counted as one clause and claimed no memory, though Lucene builds an object for each edge. Its query then tested every triangle inside one call that never checked in.

**Fix.** A shape claims 256 bytes for each point before its query is built. [Our own walk](../relating-shapes.md) of the triangles checks in at each cell, and at every 64th triangle.

**Cost.** A few searches with many detailed shapes now get a 429 or a 400 for their memory.

**Test.** `GeoShapesTest.aSearchChecksInAsItReadsTriangles`.
