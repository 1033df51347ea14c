# An update made rot on the primary's disk permanent

**Found by** an independent test of the bucket and the disks.

**How it showed.** One byte of a source changed under a running primary, with no new change time. A search showed it, an `_update` of another field answered 200, and the wrong value outlived every disk.

**Cause.** A stored value had no checksum of its own, the audit went by change times, and the new segment gave the wrong bytes a fresh checksum.

**Fix.** Each stored value has a CRC-32C, and so have a document's field numbers and lengths, mixed with its doc id so that a damaged offset cannot lead to a neighbour. The dictionary has one too. A read that fails them fails: a search goes to another copy,
and a primary gives up the shard. A look-up by id also compares the id that it finds. A patrol reads every file again in turn, so rot in any other part is found though nothing fails.

Segments of earlier releases have no such checksums, and a large one may never be merged. Their stored fields are read once as they open, against the file's checksum, and each 4 KB then has one in memory. That would have served new segments too with no change of format, but every merged segment's sources would have passed through the page cache again.

Ids [came later](rot-became-permanent.md). Not covered: other terms, postings and doc values between two patrols. Lucene reads them at random through a mapping, and a checksum for each block would be paid by every search.

Two leads went with it. An unchecked exception no longer ends the audit's thread. A file that a scrub or patrol cannot open is tried again, or a process out of descriptors would discard every file. An error in a read still counts as damage: that costs a download, and never an answer.

**Cost.** 12 bytes a document, a checksum for each value that is read or merged, and up to 10 MB/s of uncached reads on each node. The stored fields' part has version 1. An old segment opens more slowly, and takes 1 MB of heap for each GB of sources.

**Test.** `PackedFieldsTest.whicheverBitRotsUnderAnOpenReaderNoOtherValueIsRead`, `OldSegmentRotTest`, `LocalFilesTest.rotIsFoundThoughNothingReadsTheFile`.
