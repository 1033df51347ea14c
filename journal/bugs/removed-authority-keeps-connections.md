# A leaked certificate kept its open connections

**Found by** a review of the manual, which told operators to restart the nodes after a leak.

**How it showed.** After its authority was removed from `ca.pem`, a process that was already connected went on calling as a node, and being called.

**Cause.** Certificates were checked only in the handshake.

**Fix.** When a node loads new certificates, it closes the connections of callers that it no longer trusts. Its own next calls go over new connections, while those under way finish on the old. So by the last step of a replacement no call uses the old certificate. Closing every connection would have been simpler, and would have failed writes.

**Cost.** One handshake for each peer and lane after each change of the files. Steps taken in the wrong order now part the nodes at once. A node of 0.4.0 does not move to new connections, so its calls under way fail at the last step. Clients' connections stay open.

**Test.** The two tests of a removed authority in `TcpTransportTest`.
