# Learned ranking

The target: a model of 300 trees and 30 features, over the best 10,000 hits of a whole search, adds at most 0.25 ms for each of 400 shards, and gives XGBoost's own scores. [The manual](../docs/use/learned-ranking.md) has the API.

## One window for all shards

A window of 100 in each of 400 shards ranks 40,000 hits, and still misses the best if they crowd into one shard. The best 10,000 of the whole search are 25 a shard. But no node knows which of its hits those are.

| Option | Why, or why not |
|---|---|
| Give each node an even share | One round, and not exact. Listings are routed by seller, so the best hits do crowd |
| Find the window, and then rescore it in a round of its own | It rescores exactly 25 a shard. Every node gets one more call, compiles the features in it, and holds its views meanwhile. Its first round must guess a share too. Not built |
| **Each node rescores somewhat more than its share, and the gatherer checks** | Chosen |

A node offers 1.25 times its share and four standard deviations more: 220 hits for 5⅓ shards, or 41 a shard. It sends each with both scores, and marks the last if more may follow. The gatherer takes the window by the first scores. If a mark lies inside it, some hit may be missing, and the search runs again with shares eight times as large.

That second round brings a floor, which is the last hit of the window so far. Nodes find more hits, but rescore only those above the floor. The floor has the shard's rank too, or a search whose matches all score alike would have every node rescore a whole window. The index may change between rounds, so each round is checked as the first was. The fifth asks every node for a whole window, and cannot be short.

With `collapse`, the window is of groups. Rescoring first and then collapsing would let a seller with 10,000 variants fill the window, and leave the page short.

## Trees

| Option | |
|---|---|
| Walk each tree for each document | 16 to 25 µs a hit, mostly mispredicted branches. Kept for single documents, and for trees too large to sweep |
| QuickScorer's masks of leaves | A tree may have only 64 leaves, and a lane takes 64 bits. Not built |
| Compile the trees to bytecode | The branches stay, and each model is megabytes of cold code. Not built |
| **Sweep all the splits of a tree, for 64 documents at once** | Chosen |

Number the leaves from the left, and let each document hold the first leaf that it may still reach. Take the splits from the top. A document has come to a split exactly if it holds that split's first leaf. So a split is two comparisons and a blend, with no branch and no scattered read. Each feature has two columns, with missing values lowest and highest, so those cost nothing either.

These are of 300 trees of depth 6, with 17,866 leaves, 30 features and a fifth of the values missing. Each ran on one core of a machine with a load average of 60, three times.

| µs a hit | In batches of 220 | Of 10,000 |
|---|---|---|
| Sluice | 1.82, 1.87, 1.85 | 1.62, 1.62, 1.60 |
| XGBoost 3.4, `inplace_predict` | 10.4, 10.1, 10.1 | 10.9, 8.7, 8.5 |
| ONNX Runtime 1.24 | 14.3, 12.5, 12.5 | 12.8, 12.8, 12.2 |

The limit is about six cycles a split for 64 documents, or 0.4 µs a hit on an idle core. Binning values into bytes would take four times as many in a vector. It was not built, since the features cost five times what the trees do.

### The trainers' own scores

- XGBoost compares and adds in floats, in the order of the trees, from the base score. A dump lacks the base score, so only a saved model is complete by itself.
- LightGBM compares doubles, and sends equal values left. For a feature that is a float, that is the same as comparing with the next float above the threshold. Where its training met no missing value, it takes one for 0.
- Its sum is a double, and is rounded once.

`RankingModelTest` has models from both, with their predictions. With 300 trees and 5,000 rows, all eight gave the same bits, except that XGBoost's logistic objective was allowed two units in the last place.

## Features

A feature is scored for all of a shard's hits at once, by the [batch scorers](scoring-in-batches.md) of the first query. With 41 hits in several segments, opening a feature costs more than scoring it.

On two shards of 200,000 listings and a busy machine, the first version added 0.9 to 1.5 ms for each shard. Scoring constant features from held postings, and compiling those of numbers only once, made that 0.8.

**The target is missed.** These are of `bench/learned-ranking.py`, on one node with six shards of 100,000 listings in 30 segments. That is about a node's part of 400 shards on 75, but the shards are far smaller. The machine's load average was 45 to 77. All 5,770 scores that were compared equal XGBoost's.

| ms of CPU | | | |
|---|---|---|---|
| A search without the model | 1.92 | 1.56 | 1.53 |
| With it, over 41 hits a shard | 5.31 | 4.90 | 4.59 |
| Added for each shard | 0.57 | 0.56 | 0.51 |

No one part stands in the way. Of the search with the model, features of words are 13%, features of numbers 9%, building their scorers 7%, the trees 7%, and compiling the features 3%. A shard opens 30 features in each of its segments, for about eight hits there. Rescoring in a round of its own would score 25 hits in place of 41, but open as much.

### Features of values, once for all shards

Twelve of the 30 features are functions of five fields. Each had its own program and its own readers in every segment. `ValueFeatures` reads each value once, and computes each feature once for the hits of all of a node's shards. A hit that a batch leaves unknown is scored as before.

`0130ae7b` and `f44fb8eb` took the script's searches at the same time, on three cores with a load average of 45 to 80. Each had six shards of 80,000 listings in 30 segments. The second build has other work in it too. All 6,952 of its scores that were compared equal XGBoost's.

| ms of CPU added for each shard | Turn 4 | 5 | 6 |
|---|---|---|---|
| Before | 0.33 | 0.42 | 0.35 |
| After | 0.29 | 0.37 | 0.30 |

The third turn gave 0.54 and 0.45, while both were still compiling. **The target of 0.25 is still missed.** The same old code took 0.51 to 0.57 above, so smaller shards and another load explain more of the fall than the change does.

Of a search with the model, features of words and flags are now 22%, of which phrases read positions for 6%. Features of values are 9%, the trees 7%, and compiling the features 4%. Sharing a term's scores between features, and holding positions in memory, were not tried.

## Storage

| Option | Why, or why not |
|---|---|
| In the catalog, as stored scripts are | A model is megabytes, and the catalog is rewritten whole |
| In each search's body | 300 trees are 5 MB of JSON, for each of 75 calls |
| **An immutable object that the catalog names** | Chosen |

An *attachment* is uploaded, fenced and cleaned up as a [definition](definitions.md) is, so `model/definitions.pml` covers it: it is a definition that no log names. The node that takes a search writes the object's tag into the body. So all shards use one version, and no cached answer outlives its model.

A model is stored twice. Searches read its arrays, of about 20 bytes a leaf, and only a `GET` reads the JSON that was sent. A snapshot holds the objects themselves, so it needs no pin and `copy-snapshot` no change. That is why all attachments together are limited to 64 MB.

Templates are filled in as trees, and not as text. Mustache's library would escape a parameter correctly, but each node would then parse 30 queries for each search.
