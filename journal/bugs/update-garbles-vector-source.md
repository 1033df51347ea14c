# A change in place garbled a source with a vector

**Found by** an independent test of jobs and updates.

**How it showed.** `{"category":[5],"v":[0.1,0.2,0.3],"tags":["a"]}` got `{"doc":{"category":6}}`. Searches then showed `"v":[],"tags":[0.1,0.2,0.3"a"]`, or failed with 503. After a merge, so did gets.

**Cause.** A stored source leaves a vector's array empty, and a note found it by counting the arrays before it. But a change in place replaces `[5]` with `6` unread, since both are one doc value.

**Fix.** The note also has the vector's field, and an empty array is no valid vector. So the empty arrays under that path are the vectors, in order, whatever else has changed. A merge still corrects the count,
for a node of 0.4.0 that reads the segment. Indexing such documents whole would have mended none that exist, and would read the source at every price change.

**What 0.4.0 left.** Its merges stored a right source with a wrong count, so nothing was gone. In a bucket that it wrote, six documents of six were garbled both before and after a merge, and all read back whole here.
A vector that still has no place is an error that names its document. One case cannot be told from a valid write: if 0.4.0 read a garbled source and stored it again. It refused that, for the empty vector,
unless the same update gave the vector anew or a copy's target did not map it. `"nums":[7]` then stays `[0.1,0.2,0.37]`, until the document is sent again.

**Cost.** A source with vectors is stepped through by its members, where it was scanned for brackets up to its last vector. No format changes.

**Test.** `WholeSourcesTest` draws sources with lists, vectors, long texts and nested objects, and compares their bytes through changes, merges and failovers. `SpellingsTest` has the notes of 0.4.0.
