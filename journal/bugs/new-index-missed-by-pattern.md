# A cut-off node left a new index out of a pattern

**Found by** an independent test of the core.

**How it showed.** Just after a node was cut off, `logs-3` was created and took a write with `refresh=true`. That node answered `logs-*/_count` with a 200 and without it.

**Cause.** A creation or restore without aliases did not wait for absent nodes, since a node reads the catalog before it calls a name missing. A pattern misses no name, so it caused no read.

**Fix.** The exception is gone.

**Cost.** While a node is absent, and for 5 s after a restart, creating or restoring an index takes 1.5 s. So does a write that creates one.

**Test.** `CatalogEditorTest.aNewIndexWaitsOutAnAbsentNodeWhosePatternsWouldMissIt`.
