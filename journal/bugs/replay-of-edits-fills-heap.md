# Replaying changes of nested offers ended every node

**Found by** an independent test of writes.

**How it showed.** A feed changed 2,000 numbers in each of 1,100 listings while the store was slow, and the primary was killed. Each node that took the shard ran out of its 256 MB, also after a restart.

**Cause.** An unflushed change counted as 600 bytes, however many edits it had. An edit is about 14 bytes in the log and 130 in a replay, so a log of a tenth of the heap needed all of it, and nothing flushed.

**Fix.** Edits count by their number and length, on a live primary too. That alone would leave a replay decoding 8 MB of log at once. So a parsed record keeps its edits encoded (`LoggedEdits`), and a replay
decodes one write's at a time, and may flush after each megabyte. A flush packs by the number of edits, where it went by documents. The log repeats a field's whole path for each offer, so 38 KB of source
with long names made a record of 1 MB. Such a write is now indexed whole.

**Cost.** Changes of many values flush sooner. The log's format is the same, so this holds for the logs of 0.4.0.

**Test.** `ManyEditsTest`.
