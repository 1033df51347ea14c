# From judged searches to a model

Users had a model's API, and no way shown from judgments to a measured gain. [The recipe](../docs/recipes/ranking.md) has a script for that. We tried it on WANDS: 480 searches, eleven features, and a `cross_fields` search with an English analyzer as today's ranking.

## How to measure the gain

We began with the usual split, 70% to train and 30% to test. Three seeds gave +0.018, +0.020 and **-0.025** in nDCG@10, each within ±0.024. Had we shown only the first, a reader would have believed in a gain that the third denies.

Five folds score every search once, and halve the margin: +0.009, +0.015 and +0.012, each within ±0.012, over 0.727. The script does that, and stores a model that was trained on everything.

## What did not help

These were five folds in one fixed order, scored outside the cluster.

| Training | Gain, ±0.011 to 0.013 |
|---|---|
| **`rank:ndcg`, 300 trees of depth 4** | +0.017 |
| Each feature may only raise the score | +0.018 |
| Four random pairs for each hit, in place of the top pairs | +0.006 |
| Both, at depth 3 | +0.007 |

None differs from the first by more than its margin, so we kept the settings that we had before we looked. We had guessed that the trees were overfitting, and that the constraint would gain much. It is likelier that the features hold little that the search does not already score. Also, 22% of the first 100 hits were never judged, and count as irrelevant.

The examples are the first hits of today's search, and not the judged documents, since those hits are what the model will be asked to order. We did not try the other way.

The test suite only lints the script, since it has neither the data nor XGBoost for Python.
