# Small updates of large documents took the log past its limit

**Found by** reading, during [an earlier fix](log-passes-its-limit.md).

**How it showed.** An update that logged a mebibyte had reserved 2 KB. Nothing was lost, but a takeover would have more to replay than it has room set aside for.

**Cause.** A batch reserved its request's size, and an update logs the whole document.

**Fix.** Once a write is decided, `LogRoom` reserves the rest. If the log has no room, the batch ends before that write, and the router sends the others again. A batch's first write waits for room as usual. So do those up to the last whose new fields are stored, since a cut would give them a 503.

A batch that waits gives back what it holds. Otherwise its own reservation could be what it waits for.

**Cost.** A batch that is cut is decided twice. A later update of the same id cannot wait, so if it comes before a write whose fields are stored, it is still logged without room.

**Test.** `WriteMemoryTest.smallUpdatesOfLargeDocumentsReserveWhatTheyLog`, and the two after it.
