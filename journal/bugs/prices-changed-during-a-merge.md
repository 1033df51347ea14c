# Prices that changed during a merge held up a refresh

**Found by** a run at full size, and listed as a known issue.

**How it showed.** The first refresh after a long merge took about 5 s for each million documents whose prices had changed meanwhile. Past 10 s the shard refused searches.

**Cause.** That refresh's flush carried each change over to the merged segment: a stored read for the id, a search for it, and another read.

**Fix.** The merge's own thread does that, once its segment is admitted and before it enters the index (`HeadStart`). It goes in rounds, each taking what came during the last. The refresh still has to ship the rows. So once the merges under way owe 8 million, the shard's updates are indexed whole until they end.

| Changes | The longest refresh, on four busy cores |
|---|---|
| 300,000, one node | 0.3 s |
| 2,000,000, with a replica | 1.6 s |

| Option | Outcome |
|---|---|
| Map doc ids with Lucene's own maps | It does not give them out, and a segment may be merged twice between flushes |
| Fold the carried rows into a second merge that begins before any flush | Rows from before and after would then mix, and sequence numbers no longer tell which a merge lacks. Such a merge starts its own carrying from nothing |
| Send the rows ahead, as part of the pending merge | It would end the limit, but changes what replicas fetch and keep. Not tried |
| A limit of 3 million, for the 3 s of a healthy replica | A sale would reach it in half a minute of any large merge, and then go at the pace of whole documents |

**Cost.** The carried rows are in the heap twice for a moment. The row of a document that is deleted meanwhile is carried too. Between about 4 and 8 million changes, one refresh can take over 3 s.

**Tests.** `AmendedFilesTest.aMergeCarriesOverWhatWasAmendedWhileItWaited` and `AmenderTest`.
