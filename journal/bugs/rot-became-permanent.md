# Rot in terms or doc values could outlive its disk

**Found by** a reading of the code, after [the same for stored documents](update-keeps-damage.md).

**How it showed.** In a test that flips each byte of a segment in turn, an id was not found or led to another document. A write would then double the document, pass a `create` or a version check, or delete its neighbour.
A deletion by query would take the wrong matches, and a merge that met rot after its opening check gave it a fresh checksum.

**Cause.** These parts have one checksum each, which only the patrol and the start of a merge read.

**Fix.**

| Reader | Check |
|---|---|
| Any look-up of an id, Lucene's own deletes included | A second reader of the segment's terms, used only for `_id`, tests a checksum for each KB. It is made at first use, from the part's own checksum, so old segments have it too |
| A merge, and `_delete_by_query` | Each 4 KB as it is read (`CheckedReading`). Lucene clones or slices a part for each iterator, and on their threads it is handed a checked one. So they share open segments with searches, which get the plain mapping |
| A change in place that follows its document through a merge | The id and the sequence number come from the stored documents, which have checksums |

We first took every id to have one document, kept with its term. An independent test of the change doubled an id that a flush held twice, whose postings are in another part. A segment with such ids now has that part checked too.

Merges and deletions first checked whole segments before and after. That missed rot which came and went meanwhile, and a deletion left out what it could not read in 5 s. A change in place was still placed by the id in a doc value, and one rotten bit lost it.

**Since then.** Searches still read these parts unchecked. [Their fix](rot-reaches-search.md) checks every read, and took the place of the table's first two rows and their costs.

**Cost.** A look-up of an id copies and sums a few KB in each segment. 4 MB of heap for each GB of terms, and one read of them by the first write after a failover or merge. Merges read about half of their input once more, and copy and sum it as they use it. On a busy machine that was within the noise, for 1,200 and for 60,000 documents. The first deletion by query reads the parts that it uses whole, and they then keep 1 MB of heap for each GB.

**Test.** `RotTest`. Its case of rot between a merge and its admission went with the later check: that merge is now used, and is right. One in which a byte flickers during the merge took its place.
