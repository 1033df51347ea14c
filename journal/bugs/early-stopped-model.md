# An early-stopped model was scored with all its trees

**Found by** an independent test of relevance features.

**How it showed.** All scores of an `XGBRanker` with early stopping differed from its own `predict`.

**Cause.** Its file keeps the trees after the best round, and only notes `best_iteration`, which we did not read.

**Fix.** Such a model is refused, with the line of Python for each of its two meanings. Cutting the trees would be just as wrong for whoever predicts with a bare booster, which uses them all. Two other odd models now get a 400 that names the cause: a dump with an indicator's split, which has no threshold, and a tree whose branches share a node, of which 765 bytes made 524,288 leaves.

**Cost.** A training script with early stopping needs one more line.

**Test.** `RankingModelTest.aBadModelIsRefusedByItsCause`.
