# A store that lost a log's last slots lost their writes in silence

**Found by** an independent test of the core, as what remained of [a vanished slot](missing-log-slot.md).

**How it showed.** The newest slot was removed and the writer killed. A get of its acknowledged document answered 404, and health was green.

**Cause.** Such a bucket is byte for byte what a crash before the acknowledgment leaves.

**Fix.** The evidence is kept outside the bucket. Just before it acknowledges a slot, a writer tells its own node and [two more](witnesses-in-one-zone.md), and each notes the count in a file.
A takeover asks them while it seals the head, and fills a free slot below their count with the marker of a lost one. The shard then stops, health names the key, and the slot can be put back or [given up](damaged-slot-no-way-out.md).
A witness only ever gives a lower bound, and the marker is written with `If-None-Match`, so it cannot raise a false alarm. Deleting an index can seal a writer too, so it asks as well.

An independent test of this put a bucket back by a minute, and the takeover wrote its 600 markers one by one, red and silent for as long again. They now go side by side. A tail of over 2,048 slots, which shows that the head went back too, gets one.

| Also considered | Against it |
|---|---|
| An empty slot after the last, or the count in the head | More requests, and a store that loses its newest writes loses that one first |
| Telling the replicas | A shard may have none, and a writer may have dozens |
| Waiting for a witness before the acknowledgment | Writes would wait for other nodes, and a node alone could take none. [A later fix](witness-missed-last-notes.md) waits briefly, and then turns to the head |
| A takeover that waits until a witness answers | A shard would never open after the loss of those three nodes, though its bucket is whole. Disks would no longer be caches |
| A witness that speaks up when it returns | The slot holds the seal by then, and the shard has gone on without those writes. It could only warn |

**What remains.** No witness that heard of the slot [answers in time](slow-witnesses-hide-lost-slot.md): all three are down, cut off or wiped, or a power cut took the note, which is not synced. With the bucket and those disks gone, nothing in the system differs from a crash, so no fix exists: the same bucket and the same empty disks follow from a writer that died just before its PUT, where the shard must open. More witnesses would not help a cluster that loses every disk. A second object for each slot would double the log's requests, and a store that loses its newest writes loses both. Disks that are replaced one after another no longer count, since [a writer tells its witnesses again](blank-witness-hides-slow-one.md).

We looked again once the head could count slots. Counting every slot there should pass `lost-last-slot`, which deletes one object, at the price of a second PUT in a row for every write. But take any protocol, and what it stores between a write's arrival and its acknowledgment. A store that loses just that, with every disk, leaves the state from before the write, in which the shard must open. So more objects only change which loss goes unseen. The same holds for witnesses that stay silent: a takeover cannot tell them from dead ones, so its wait has some bound.

`verify` reads only the bucket, and sees the loss once a takeover has marked it.

**Cost.** Two small calls for each slot, and a write to the page cache on three nodes. A witness that falls silent with the writer, and is not yet known to be gone, adds up to 0.5 s to the failover.

**Test.** `FailedPrimaryTest.theOtherNodeKnowsThatALogHasLostItsLastSlot`, `DamagedLogIT.lostLastSlotsAreKnownFromTheWritersDisk`. `known-issues/lost-last-slot.py` shows what remains. It was deleted for a time, when the promises had made that an assumption.
