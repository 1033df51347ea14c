# Rot under a running node was searched

**Found by** the work on [rot that became permanent](rot-became-permanent.md), which left it open.

**How it showed.** A byte of a keyword's doc values changed on a running node's disk, and a sort showed `weedle` for `needle` with a 200. That lasted until the patrol next read the file: hours, on a full node.

**Cause.** Terms, postings, norms, points and doc values had one checksum for each part, and searches read them straight from the mapping.

**Fix.** A segment stores a checksum after every 508 bytes of those parts. Every reader copies a block, checks the copy and reads from it, so no moment is left between the check and the use.
That one mechanism replaced the second reader for ids and the scope in which merges and deletions were checked. A search that meets damage goes to another copy, and the file is checked again and fetched.

| What stopped the first attempt | Now |
|---|---|
| Blocks of 4 KB took 1.5 to 3 times the CPU | They are an eighth of that, and each checksum lies beside its block |
| Iterators' blocks could fill the heap | One takes about 600 bytes, less than Lucene's buffers for a term. Merges no longer keep the inputs of every field's norms |
| The checksums took heap, and a read of everything before a copy served | They are in the file. Those of older segments are noted when they open, outside the heap |
| Lucene's packed numbers wrap the exception | Its causes are searched |

The scrub reads past the page cache, so it would have passed a file whose rot was only in memory, and searches would have failed for good. The file that failed a read is now checked through the cache.

**What we did not do.** Checking the mapping in place, or trusting a block for a while after its check, leaves a time in which a page can be dropped and read again. A dictionary that is lent from search to search would stretch that without limit.
Checksums in a table of their own would cost a cold read a second page, and a merge the heap to collect them.

**What remains.** A bit that flips in the heap, after the check, is not seen. Neither is damage that keeps a block's CRC-32C, one case in four billion.

**Cost.** `bench/thin --listings 600000 --never-repeat`, side by side on two cores each, once: a search took 1.34 ms of CPU for 1.17. Text took 19% more, facets 7 to 12% and sorts 8%.
Lucene decodes postings with vectors only from a mapping, so that is lost too. Those parts grow by 0.8%.
A segment of an earlier release is read whole when it opens, where only its stored fields were.

The busiest bytes are now [checked once](../segment-layout.md#checking-bytes-once), into memory that the node owns.

**Test.** `SearchRotTest` flips bytes under six kinds of search, with warm and cold caches. `OldSegmentRotTest`, `RotTest`, `CheckedInputTest`, and `LocalFilesTest.theFileThatFailedAReadIsCheckedAsSearchesSeeIt`.
