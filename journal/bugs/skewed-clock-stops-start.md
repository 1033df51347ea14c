# A wrong clock stopped a start, and a log write could wait for new credentials

**Found by** a review that compared the code with the SDK's source and S3's documentation.

**How it showed.** A node whose clock is over 15 minutes off exits with "the blob store refuses this node". With a role, one request in each renewal first waits for STS or the metadata service.

**Cause.** The SDK learns the store's time from the refusal, for its next try, and its retries are off here. And by default it renews credentials on the thread that finds them due.

**Fix.** The SDK may send a request twice for a skewed clock, and for nothing else. The review proposed to call that refusal and `ExpiredToken` unknown outcomes. Then a start with a stale session token, or behind a proxy that drops `Date`, would wait for ever where it now exits with the cause; and a running node retries refusals anyway. Credentials are renewed in the background. The SDK's chain does not pass that choice on to a profile's source.

The same review found that the documented policy lacked the KMS permissions, and that S3 Express cannot work. Its buckets are now refused by name.

**Cost.** One more request for each that was under way when the clock was found wrong. None of this has run against Amazon S3.

**Tests.** `SkewedClockTest`, `AssumedRoleTest`, `S3SettingsTest`.
