# A log slot that had vanished read as the log's end

**Found by** an independent test of the core.

**How it showed.** One unpublished slot was removed and the writer killed. The shard opened without 56 of 60 acknowledged writes, and health listed nothing.

**Cause.** The seal went into the first free slot, and nothing looked past it.

**Fix.** Each slot says below which number all slots had been stored when it was sent. Before it seals a free slot, a takeover finds the last slot, by a listing and by its reads ahead, and asks what that proves. A slot of an older release
proves it of those eight or more before it, and a seal of all before it. A slot that is proven stored is filled with a marker that reads as damage, with `If-None-Match`, so a race with a live writer is settled as for the seal, every later takeover sees the same log,
health names the key, and a backup can be put back. A slot that vanishes from a range that is already sealed used to be taken for cleanup and retried in silence; it gets the marker if the owner record is unchanged. `verify` uses the same proof.

What remains: if no surviving slot was sent after the lost one was stored, the bucket is byte for byte what a crash before that slot's acknowledgment leaves, so no reader can tell them apart. That is the loss of a log's last slots, or of one that only slots in flight with it follow.
[Witnesses](lost-last-slot.md) now cover that. A gap is also missed if the listing fails, is stale or takes over 2 s, and the gap reaches the end of the reads ahead. Waiting for the listing would let a store that refuses listings stop every failover.

**Cost.** A listing for each writer that is sealed, beside the first reads. A number in each slot, in format 3.

**Test.** `LostSlotTest`.
