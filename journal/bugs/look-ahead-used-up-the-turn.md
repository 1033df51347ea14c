# A slow bulk that repeated its ids advanced by a few items in each turn

**Found by** an independent test of recent fixes.

**How it showed.** A bulk with three states of each document, and several seconds of analysis, held its shard for 30 s and then failed almost whole. If it ran out of steps and not of time, 7 of 1,897 items were saved and the rest got a 429.

**Cause.** A batch goes over its writes in passes: it decides the first on each id, looks for new fields in the later ones, and applies all. They shared one allowance of time and of steps, so looking ahead could leave nothing for applying, at every try.

**Fix.** Each pass has its own allowance. Where looking ahead runs out, the batch ends, and the router sends the rest again. Halving the batch and starting over would have repeated the work within one turn.

**Cost.** A batch that repeats ids can hold its shard for 12 s, or 14 s if it is rehearsed for new fields.

**Test.** `WriteMemoryTest.aSlowBatchThatRepeatsAnIdMakesHeadwayInEachTurn`.
