# Sixty points in time used up the memory mappings of a node

**Found by** an independent review.

**How it showed.** With a heap of 24 GB and 100 shards being refreshed, the JVM ended at 65,000 mappings.

**Cause.** Held views were limited only by the heap that they keep, and each kept about 1,000 files mapped.

**Fix.** A node asks the JVM how many files it has mapped, and holds no further checkpoint once that passes 2/5 of `vm.max_map_count`. What is held then may come to share nothing with the copies, so as many again must fit. One view is always allowed. An estimate from segments was rejected, since a group of mappings outlives its closed members.

**Cost.** A node with about 800 busy shards takes one scroll at a time, unless the limit is raised.

**Test.** `HeldViewsTest.aNodeThatIsShortOfMappingsHoldsNoFurtherCheckpoint`.
