# Small changes of mappings passed the catalog's limit without end

**Found by** a review of the limit.

**How it showed.** A node of 128 MB whose catalog was full took 2,640 more fields with long names in 100 s, and refused none.

**Cause.** Any change of up to 4 KiB was taken, so that an index could still be closed or blocked.

**Fix.** One that adds to a mapping or to analysis stops at 5/16 of the heap, like a small index or alias. Other settings are few, and are still always taken.

**Cost.** On such a catalog a document with a new field gets a 429.

**Test.** `ChangeBatchTest.norSmallChangesOfAMapping`.
