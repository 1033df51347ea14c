# A token counted for ten minutes after its key was withdrawn

**Found by** an independent review of release 0.6.0.

**How it showed.** One was accepted after 552 s, where the manual says five minutes.

**Cause.** A good token was remembered for five minutes, on top of the keys' five.

**Fix.** A token is remembered with its key, and counts only while the present keys have that.

**Cost.** None. Keys that are in use are fetched a minute ahead.

**Test.** `JwtVerifierTest.aRememberedTokenEndsFiveMinutesAfterItsKeyWasLastFetched`.
