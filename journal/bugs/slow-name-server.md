# A slow name server had healthy nodes taken for dead

**Found by** an independent review of the code.

**How it showed.** With nodes that advertise host names, and look-ups that fail after 10 s, one request for health had three nodes sealed in turn.

**Cause.** Netty's default resolver looks a name up on the event loop, and the control lane's one loop also answers probes.

**Fix.** `PeerNames` looks names up on its own threads, and a name keeps its last address meanwhile. Moving the look-up alone would not do, since a peer that cannot be dialled is complained of. Netty's asynchronous resolver was ruled out, as it bypasses the system's own configuration of names.

**Cost.** After a peer's address changes, the first new connection still goes to the old one.

**Test.** `PeerNamesTest`.
