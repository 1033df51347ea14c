# The side that a partition had dropped used an old alias

**Found by** an independent test of membership.

**How it showed.** The controller and most nodes were cut off from everything for longer than `--replace-after`. When the store came back, the lone node acknowledged alias swaps at once, and the others used the old index for 2 to 5 s.

**Cause.** The lone controller had dropped them, so it waited out no lease for them. They were still probed by their own controller, and so never read the roll that said so.

**Fix.** Their controller [no longer holds the roll](paused-cluster-wakes.md), so they read it themselves, and use no list of indices that they have not just read. It leaves office when it finds a roll that has dropped it. A first version kept it out until that roll named it, which never happens while it holds the election. It now also returns once it hears the roll's nodes.

**Cost.** The dropped side is not ready until the partition heals, even if it is the larger.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice` and `ElectionFaultsTest`.
