# A later item of a bulk let an earlier bad one in

**Found by** an independent test of the write path, which compared random bulks with their items sent singly. Release 0.2.0 has it too.

**How it showed.** `[1, "large"]` in a new field got a 400 alone, and a 201 if a later item of its bulk gave that field a text.

**Cause.** Only writes that asked for new fields were judged in order. One that the stored mapping refused was decided again by the mapping with all
the batch's fields. The mirror case was wrong too: if an earlier item made it fit, its other new fields were added last, so later items gave them their types.

**Fix.** In a batch with new fields, a refused source is judged in its place like the others, and its refusal is kept. One that used up its steps of
analysis is not tried again.

**Cost.** In such a batch, each refused source is parsed within the catalog's change, in place of the second turn. [Costly refusals are not](refused-items-hold-catalog.md).

**Test.** `BatchAgainstSinglesTest`, which sends seeded batches to one shard whole and to another write by write, also while a rival maps their fields. It
compares outcomes, mappings and documents, and the documents again after a replay.
