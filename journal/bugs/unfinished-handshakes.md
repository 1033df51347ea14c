# Unfinished TLS handshakes had no limit

**Found by** a review of [the limit on connections](silent-clients.md).

**How it showed.** 19,000 connections each sent part of a first record to a node of 384 MB, whose limit is 3,072. It held them all, grew by 600 MB outside its heap, and a user's handshake timed out.

**Cause.** Vert.x shows a connection only after its handshake.

**Fix.** `Handshakes` counts them from the listening socket, and closes the oldest. Reaching that socket takes two private fields of Vert.x.

**Cost.** A lock for each new connection.

**Test.** `SilentClientsTest.handshakesThatNeverEndGiveWayToNewOnes`.
