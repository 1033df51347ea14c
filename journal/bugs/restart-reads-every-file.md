# A restart read every file before it served

**Found by** the [fix that caused it](large-file-served-unchecked.md).

**How it showed.** A node with one segment of 120 MB read all of it before it served. With tens of gigabytes that passes the 10 s that a restart may take.

**Cause.** Nothing else would have kept damage from a search.

**Fix.** Now that [every read is checked](rot-reaches-search.md), a restart need only know that it has the right file. A segment's file holds the CRC-32C of all but its last kilobytes, and with those that gives the manifest's checksum.
One of 16 MiB or more that passes is served unread, and is checked in the background from 10 s later. The same node read 1 MB. A file of the same name with other bytes, as after a bucket is put back, does not pass.

Opening a segment now meets damage more often, so we looked at what it reads unchecked. The trailer of stored fields could have made it allocate any amount, and a page of zeros read as a first document with no values. Both are now taken for damage.

**What remains.** Smaller segments are still read first, which keeps a power cut's torn flushes from failing searches. So are those of releases 0.1.0 and 0.2.0, which have no checksums to read by, until a merge rewrites them.

**Cost.** A copy with a damaged large file may serve for a while. A search that meets the damage goes to another copy, or gets a 503 if there is none. Writing a segment takes one more checksum of its bytes.

**Test.** `QuickRestartTest`. `known-issues/restart-reads-every-file.py` shows what remains, and its control what was fixed.
