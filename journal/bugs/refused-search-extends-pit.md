# A refused search kept another team's point in time open

**Found by** an independent test of keys and the audit log.

**How it showed.** It got its 403, and the keep-alive was 24 hours all the same.

**Cause.** The view's home renewed it before the asking node checked its indices.

**Fix.** The home is sent the scope, and checks first. A home of 0.6.0 skips that field, so the asking node still checks too.

**Cost.** A key's patterns travel with that call.

**Test.** `AccessIT.theIdOfAScrollOrPointInTimeOpensNothingToAnotherTeam`.
