# On MinIO, a primary that falls silent inside a conditional PUT stalls its failover

**Not fixed in Sluice.** A setting of MinIO's removes it.

**Found by** a review of what is assumed about MinIO.

**How it showed.** Writes resumed after 31 s in place of 4 s. With the head's key, replicas also refused searches. Nothing was lost.

**Cause.** MinIO locks a key before it reads a conditional PUT's body, against reads too, until the body ends or the connection has been silent for 30 s. A takeover must read and seal exactly that slot or head.

**What was considered.** None of these was built.

- Sealing the next slot in its place loses writes. The stalled PUT can still land and be acknowledged, and a successor cannot tell it from a repeat of a slot that is stored already, since it cannot read the key.
- Reading the head after each slot, before acknowledging, would make that safe for slots. It adds a round trip to every write, and does nothing for a locked head, which cannot be read or sealed.
- A plain PUT of the data and a tiny conditional one after it doubles the log's latency and requests, and only narrows the window: headers and body can still arrive apart.
- Waiting out a lease would rest safety on clocks.

**What helps.** With `MINIO_IDLE_TIMEOUT=3s` on release 2025-01-20, writes resumed after 3.6 s for a slot and 5.1 s for a head, and no search failed (one run each). The manual now asks for it.

**Test.** `known-issues/locked-key-stalls-failover.py`, which is expected to fail, on `sluice store` with the new quirk `lockedKeys`. `StoreFaultsTest.aConditionalPutUnderWayLocksItsKeyAlone` tests the quirk.
