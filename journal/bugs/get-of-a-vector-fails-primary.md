# Reading a document with a vector failed its primary

**Found by** the logs of a rebuild under faults. Clients saw only slow writes: primaries were given up 141 times in 200 s, and nothing was lost.

**Cause.** A writer's lookups kept each segment's `StoredDocuments` from one flush to the next, since stored fields outlive any one reader of the segment. But a source's vectors come from the reader
itself, which the next flush closes. Searches keep a segment's first reader open, so a test with few refreshes did not show it.

**Fix.** It is kept only while the reader is the same.

**Test.** `VectorFieldTest`.
