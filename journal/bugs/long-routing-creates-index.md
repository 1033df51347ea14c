# A write with an overlong routing key created its index

**Found by** an independent test of the API's answers.

**How it showed.** A first write with a key of 40,000 bytes got a 400, or a 503 that invited a retry, and left an index and its fields behind.

**Cause.** Only Lucene checked the key's length, when it indexed the key as a term.

**Fix.** The node that takes the request checks it, before it creates an index or sends the write on. A first write that gets a 413 from its new index
is now reported as unfinished, as one with a 429 was.

**Cost.** None.

**Test.** `WriteRequestTest.aFirstWriteWhoseRoutingKeyCannotBeIndexedCreatesNoIndex`.
