# A second cluster started beside one that had no controller

**Found by** the work on [two clusters](two-clusters-one-bucket.md), and then shown on real processes.

**How it showed.** The first cluster had lost its coordinator and controller. A second one started on its bucket, took its shards, and the first one's writes got 503.

**Cause.** Only a controller undid the newcomer's mark on the roll.

**Fix.** Any node that hears no controller undoes it, if the roll has that process as alive. Two clusters that both get to run now find each other: a controller whose roll a stranger has replaced starts a [beat](two-controllers.md), and the other gives up its office, so that its nodes read that they are out.

That left [a cluster that is paused as a whole](paused-cluster-wakes.md).

**Cost.** A controller that has met a stranger writes the roll every second for the rest of its term.

**Test.** A node now joins whichever cluster runs on its bucket. `SecondClusterIT` and `ElectionTest.nodesWithNewNamesTakeOverTheBucketOfAClusterThatHasGone` cover what is left.
