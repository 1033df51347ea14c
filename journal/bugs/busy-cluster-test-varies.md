# An expected failure stopped a build by chance

**Found by** a full run of the tests.

**How it showed.** `BusyClusterTest` had just been given a floor of 77% for the whole-catalog searches that 300 nodes answer with a zone lost. It measured 72.2%, and passed twice when run alone on the same commit.

**Cause.** The simulation did not repeat. A gatherer checked its open calls in the order of their identity hashes, and it took the ages of answers from the real clock.
We first blamed the clock alone, and removed the floor for a while.

**Fix.** Calls are kept by number, and the gatherer is given its clock. Two runs in separate processes gave the same figures for all eight sizes and seeds, so the floor is back.

**Cost.** One counter increment for each call to a node.

**Test.** `BusyClusterTest.aRunGivesTheSameFiguresEachTime`, which fails with identity hashes.
