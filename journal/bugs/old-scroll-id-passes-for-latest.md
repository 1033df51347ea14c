# A scroll id of 4,095 pages ago passed for the latest

**Found by** a review of [an earlier fix](scroll-ids-without-end.md), whose cost it was.

**How it showed.** Such an id got the scroll's next page in place of a 404.

**Cause.** Page numbers came round again, so that a client which sends every id to clear a scroll stays within the limit of a body.

**Fix.** The numbers never repeat. Any bounded set of ids would only have made the wrong answer rarer. A request that clears scrolls is now read one id at a time (`ViewIds`), so its body may be as large as a write's.

**Cost.** A client that keeps every id holds one for each page. With 1 GB of heap, its request to clear them gets a 413 at somewhat over a million pages. It has all its hits by then, and the scroll ends with its keep-alive. During an upgrade, a node of 0.4.0 takes an eighth as many.

**Test.** `ScrollPositionTest`, `FixedViewTest.aLongScrollRepeatsNoId` and `OfficialClientsIT.aScrollIsClearedByTheIdsOfVeryManyPages`.
