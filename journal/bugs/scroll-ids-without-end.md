# A long scroll had too many ids to clear it with

**Found by** a lead from an independent test of the clients.

**How it showed.** Spring Data keeps every distinct id and sends them all to clear a scroll. At about 200,000 pages that body is over the limit, and gets a 413. The JavaScript helper was suspected too, but sends only the last id.

**Cause.** Since the fix for [skipped pages](scroll-skips-page.md), each page had an id of its own.

**Fix.** The numbers of the pages come round again after 4,096, leaving out the first. A higher limit on the body would only have moved the failure.

**Cost.** An id that is 4,095 pages old passes for the latest. If such a request arrives late, the client's own next one counts as a retry and gets the same page. A program that keeps repeated ids too can still outgrow the body.

**Test.** `OfficialClientsIT.aScrollIsClearedByTheIdsOfVeryManyPages`, since [a later fix](old-scroll-id-passes-for-latest.md) replaced this one.
