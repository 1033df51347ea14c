# A warming copy was never asked, while the last warm one refused

**Found by** [a run on 48 machines](../machines-without-a-coordinator.md).

**How it showed.** A zone was lost 10 s after a node had restarted. The other node left in its group refused 470 searches a second for 20 s, and the cluster lost 9% of that minute's whole-catalog searches.

**Cause.** A cold copy counts as loading while any warm one serves. A loading copy was asked only when the others could not serve at all. It got nothing that they declined, and a 429 was tried again only on a copy that was liked as well.

**Fix.** Such a copy is a reserve, as a primary is, with 50 ms counted against it. So it takes what would wait over 110 ms everywhere else. If it has not caught up, it says so, and is left alone for half a second.

**What remains.** A cold node carries less than a warm one, and goes on replaying meanwhile. The gain was not measured by itself.

**Test.** `CopyChooserTest.aCopyThatIsStillWarmingTakesWhatTheLastWarmOneIsAboutToRefuse`.
