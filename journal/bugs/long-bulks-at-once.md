# The JavaScript bulk helper gives up on an idle cluster

**Found by** an independent test of the clients, which fed 600,000 deletes with the helper's defaults to nodes with heaps of 1 GB.

**How it shows.** The helper sends five bulks of 5 MB at once. One gets a 429 as a whole, which the helper does not send again. The 429 is true, and nothing acknowledged is lost.

**Cause.** Each item claims 800 bytes, half for its objects and half for its answer. Such a bulk has 119,000 items and claims about 105 MB, and the budget is 384.

**Not fixed.** These options were counted, and none was built. Sent one at a time, such a bulk took about 6 s on a crowded machine.

| Option | Against it |
|---|---|
| A 429 for each item that finds no room | Those items' answers need as much room as half their claims. A body that is refused as it arrives has no items yet |
| Apply a long bulk in slices | The room for the whole answer must still be held from the start. It pays only if answers are streamed |
| Let long bulks take turns | Bodies are let in only below 216 MB, so only one could run. The fifth would wait 24 of its 30 s |
| Stop reading a large body until there is room, and wait again before parsing it | It should work. But no request waits for room today, so it changes what every overload of writes does, and needs to be measured there |

**Test.** `known-issues/long-bulks-at-once.py` is expected to fail.
