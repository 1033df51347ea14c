# Too many trailers, or a bad chunk, got no answer

**Found by** a review of [the limit on headers](tiny-headers-end-node.md).

**How it showed.** The connection closed without a word. Nothing was written.

**Cause.** Vert.x passes only a bad head to the handler for invalid requests. A bad body is an exception on the request, which nobody heard.

**Fix.** That gets the same 431 or 400.

**Cost.** None.

**Test.** `SilentClientsTest.aChunkOrTrailerThatCannotBeReadGetsAnAnswer`.
