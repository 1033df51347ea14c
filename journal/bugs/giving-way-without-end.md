# On a busy store, one refused replica slowed its writer without end

**Found by** a lead from an independent test of the core, and shown on real processes.

**How it showed.** The store refused a fifth of all requests, and every one of a replica's node. Writes to an index with no copy there fell from 12 a second to 1.5, and took up to 6 s.

**Cause.** A writer that is refused that often [takes itself to share a cap](one-replica-stalls-writer.md) with a starved copy, and gave way even when that did not help.

**Fix.** A copy asks for room until its proof is 20 s old. After that it asks for 15 s in every two minutes, in case the cap is the cause after all.

**Cost.** Writes are still slow during those 15 s, and recover over the next 30: in three spans of 15 s they ran at 1.4, 3.0 and 5.3 a second, against 8.7 before the fault. Under a cap so low that 15 s of giving way bring no proof, a copy may wait 105 s longer for one.

Most of that drop comes from the general refusals. With 22% of all requests refused, one client made 379 writes in 270 s, and the slowest took 1.4 s. With its replica refused too it made 320, and the slowest, in one of those spans, took 6.2 s. None failed. That is one run each.

The spans stay. From outside, a node that is refused for its own reasons looks like one under a cap that a writer's pause would relieve, and only trying tells them apart.

**Test.** `ProofsTest.aCopyThatStaysWithoutAProofAsksItsWriterForRoomOnlyNowAndThen`.
