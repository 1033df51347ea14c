# A second cluster started beside one that had no controller

**Found by** the work on [two clusters](two-clusters-one-bucket.md), and then shown on real processes.

**How it showed.** The first cluster had lost its coordinator and controller. A second one started on its bucket, took its shards, and the first one's writes got 503.

**Cause.** Only a controller undid the newcomer's mark on the roll.

**Fix.** Any node that hears no controller undoes it, if the roll has that process as alive. Two clusters that both get to run now find each other: a controller whose roll a stranger has replaced starts a [beat](two-controllers.md), and the other gives up its office, so that its nodes read that they are out.

**Not wholly fixed.** A cluster that is paused as a whole cannot be told from a dead one, which must be replaceable. When it woke, both answered without refreshed writes for about 3 s, until one gave way. Closing that would need every controller to read the roll before each probe that it vouches by, and a store outage would then stop searches after 1.5 s.

**Cost.** A controller that has met a stranger writes the roll every second for the rest of its term.

**Test.** `RollCallTest`: `aClusterWithNoControllerIsFoundToo`, `ofTwoClustersThatBothRunOneFindsTheOther`. `known-issues/paused-cluster-wakes.py` shows what is left.
