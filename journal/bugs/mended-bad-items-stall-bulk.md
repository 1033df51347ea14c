# Hundreds of bad items, each mended by the next, failed their bulk

**Found by** an independent test of [the fix that widened it](unparsed-bad-item-spoils-next.md).

**How it showed.** Each of 400 new fields got `10`, `"11"` and `"n/a"`. The bad id came again at once, as an upsert with one more new field. All 1,600 items got a 503 after 30 s. Release 0.2.0 answered rightly in 6 s. Without the `"11"` it was the case that [an earlier fix](resent-bad-items-stall-bulk.md) had left.

**Cause.** The rehearsal of a batch assumed that every write with new fields fits. The catalog's change found otherwise, and had to stop at the write that built on the refused one. So each pair cost a change of the catalog.

**Fix.** The rehearsal grows the mapping in memory, so it foresees those refusals. The catalog's change still judges every source by the mapping that it really finds, and stops only where the outcome is not the one foreseen. That takes another's change of the mapping in between, as by another shard of the bulk.

**Not chosen.** Storing the rehearsed mapping only if the catalog is unchanged looks simpler, but then the shards of one bulk would each make all the others start again.

**Cost.** A batch is rehearsed if it has new fields, and a second write to some id has new fields or is unfit. The rehearsal now parses such sources once more, in the shard's turn.

**Test.** `BatchAgainstSinglesTest.badWritesThatAreMendedAtOnceShareOneChangeOfTheCatalog` and `aRandomBatchTakesOneChangeOfTheCatalog`.
