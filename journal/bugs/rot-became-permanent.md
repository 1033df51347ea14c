# Rot in terms or doc values could outlive its disk

**Found by** a reading of the code, after [the same for stored documents](update-keeps-damage.md).

**How it showed.** In a test that flips each byte of a segment in turn, an id was not found or led to another document. A write would then double the document, pass a `create` or a version check, or delete its neighbour.
A deletion by query would take the wrong matches, and a merge that met rot after its opening check gave it a fresh checksum.

**Cause.** These parts have one checksum each, which only the patrol and the start of a merge read.

**Fix.**

| Reader | Check |
|---|---|
| Any look-up of an id, Lucene's own deletes included | A second reader of the segment's terms, used only for `_id`, tests a checksum for each KB. It is made at first use, from the part's own checksum, so old segments have it too |
| A merge | Its segments again, once replicas have admitted it and before it is used |
| `_delete_by_query` | The segments with matches, after choosing, for up to 5 s. Each chosen sequence number is compared with the stored one |
| A change in place | It is dropped as outdated only on the stored sequence number, not on the doc value |

We first took every id to have one document, kept with its term. An independent test of the change doubled an id that a flush held twice, whose postings are in another part. A segment with such ids now has that part checked too.

**What remains.** A search is served from rotten terms, postings, points or doc values until the patrol comes. We built the checked reader for ids and did not extend it: it copies and sums a KB for each byte that is read, and searches read doc values and postings a few bytes at a time, millions of times.
The kernel tells nobody when it reads a page again, so checking once for each page is not open to a process either.

Three narrow ways to permanence remain. Damage can come and go within one merge. A deletion by query on a shard too large to read in 5 s leaves its largest segments unchecked, since it would otherwise time out for ever. And an update reads a doc value to see whether it changes anything, so rot there can turn a no-op into a write of the value that was asked for.

**Cost.** A look-up of an id copies and sums a few KB in each segment. 4 MB of heap for each GB of terms, and one read of them by the first write after a failover or merge. Merges read about half of their input once more, and so does each deletion by query.

**Test.** `RotTest`. `known-issues/rot-reaches-search.py` shows what remains.
