# What was left behind lacked deletes that found no document

**Found by** the fixer of regions, by reading.

**How it showed.** A feed deleted an id at version 30 in the old region, before its write of version 20 had arrived. After a forced promotion and the export, the new leader accepted that write, and sold a withdrawn item.

**Cause.** The export compared the two regions' documents, and asked for delete markers only by the ids of those.

**Fix.** It lists each shard's markers from after the fork, and writes a delete for each id that has no document. A marker has no routing key, so the delete is given one that leads to its shard.

**Cost.** None. A marker that had expired before the fence is not exported, but the old leader had forgotten it too.

**Test.** `RegionsIT.theFileHasDeletesOfIdsThatNeitherRegionHad`.
