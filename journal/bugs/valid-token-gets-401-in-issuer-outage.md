# Valid tokens got a 401 after an outage of their issuer

**Found by** an independent review of release 0.6.0.

**How it showed.** A node that started during the outage answered two tokens with a 503, and the rest with a 401 for 30 s.

**Cause.** The library allows two fetches in 30 s, failed ones too, and we took its refusal to mean an unknown key.

**Fix.** `IssuerKeys` replaces the library's cache. A token is refused for its key only by a fetch that began after it came, and waits for that without a thread. A failed fetch is a 503.

**Cost.** Strangers can cause one fetch a second from each node, and wait up to that long for their 401.

**Test.** `JwtVerifierTest.aTokenIsNeverCalledInvalidForAnOutageAndWorksOnceItsIssuerIsBack`.
