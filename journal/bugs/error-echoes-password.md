# A 400 quoted a malformed `Authorization` header

**Found by** an independent test of the guards.

**How it showed.** A header with a stray control character came back in the error, password and all, and so reached clients' logs.

**Cause.** The HTTP decoder's complaint was passed on whole.

**Fix.** It is cut where the quotation begins.

**Cost.** The error no longer shows the bad text.

**Test.** `SilentClientsTest.aRequestThatCannotBeReadGetsAnErrorLikeAnyOther`.
