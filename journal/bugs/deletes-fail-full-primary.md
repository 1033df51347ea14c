# Deletes on a nearly full disk failed the primary in a loop

**Found by** an independent test of the core.

**How it showed.** With 1.5 MB free, a bulk of deletes got a 503 after 30 s, and the shard's term rose with each inner retry.

**Cause.** A delete claims room for its marker. But the write that files markers also joins older files, of up to 2 MiB, while the served checkpoint keeps those. Bitmaps of deletes and joined files of rows were unclaimed too. And deletes of ids that do not exist could fill the reserve with markers.

**Fix.** Each such file claims its room, and is left for later if there is none. Once deletes that found nothing have taken half a floor of a full disk, a batch of only such deletes counts as growth. We first counted all markers, and refused a batch from its first such delete. An independent test then had one deleted id hold up a thousand real deletes for as long as markers last. See [claims that hold](../claims-that-hold.md).

**Cost.** A full disk has more and smaller files of markers, and longer deltas.

**Tests.** `EveryWriteOnAFullDiskTest`.
