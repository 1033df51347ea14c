# Valid tokens got 401s after their issuer changed a key but not its name

**Found by** an independent attempt to break the fixes to access.

**How it showed.** For up to five minutes, if the tokens had no `kid` or the same one as before.

**Cause.** Keys were fetched again only if none matched the header.

**Fix.** They are also fetched if none of them has made the signature.

**Cost.** A forged token waits for the next fetch, up to a second, and gets a 503 while the issuer is down.

**Test.** `JwtVerifierTest.keysAreFetchedAgainForANewOneButNotForEveryStranger`.
