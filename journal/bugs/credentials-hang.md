# A store request waited for ever for its credentials

**Found by** an independent review of the code.

**How it showed.** With a source of credentials that never answered, a PUT had not ended after 20 s. It was not seen on a running node.

**Cause.** A `Call`'s deadline began with its connection, and giving up meant closing that. The SDK asks for credentials first.

**Fix.** The deadline runs from the start. If the thread has not come back a moment after it, the caller is answered without it, which also covers a silent name server.
Such a request is not sent later. The first request of a process gets 30 s more, to load the SDK. We thought of one shared look-up with a timeout, but the SDK lets one caller
renew credentials while the others use the old ones, and all would then have waited.

**Cost.** None.

**Test.** `SlowCredentialsTest`.
