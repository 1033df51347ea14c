# The JavaScript client's bulk helper got a 413 for deletes

**Found by** an independent test of the clients.

**How it showed.** 150,000 deletes, sent with the helper's defaults, were refused.

**Cause.** Clients cut bulks at about 5 MB, and that holds more than the 100,000 items that a bulk could have.

**Fix.** The limit is 400,000. Each item already claims its memory.

**Cost.** None. A node with 512 MB of heap still refuses such a bulk, with a 413 that names its memory.

**Test.** `BulkParserTest.takesAllTheItemsThatAClientFitsInFiveMebibytes`.
