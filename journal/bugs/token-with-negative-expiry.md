# A token with a hugely negative `exp` passed

**Found by** an independent test of keys and the audit log.

**How it showed.** Its issuer had to sign it.

**Cause.** The library multiplies the seconds by 1,000, which overflows. So does a huge `nbf`.

**Fix.** Both are compared again as they were written.

**Cost.** None.

**Test.** `JwtVerifierTest.aWrongClaimIsRefused`.
