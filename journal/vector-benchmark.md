# Measuring vector searches beside OpenSearch

## The problem

The target names a recall and a share of OpenSearch's CPU, under any filter and under updates. Either figure alone can be bought with the other, and random vectors have no neighbours worth finding.
[The figures](../docs/performance.md#vectors) are in the manual, with [the method](../docs/testing/benchmarking.md#vectors).

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Which vectors | Uneven topics that vary along 24 directions each, plus noise | With noise alone all of a topic is equally near. We had only 43,000 real ones, which serve as a check: on them Sluice's recall is about two points lower than on five million made-up ones |
| Where the truth comes from | Brute force after the run, on vectors computed again from the seed, for each search as the updates then stood | A truth made beforehand is wrong after the first update, and 5 GB of floats would not fit the generator |
| A steady rate, or clients that wait | Four that wait | Filters differ a hundredfold in cost, so no one rate suits all. The latencies are therefore not those of a given load |
| OpenSearch's setting | Lucene's graph over floats, by inner product, at its default `ef_search` and three others | Its default engine, Faiss, needs a native library that the plugin's archive lacks, and the node ends without it. Its quantized graphs were not tried |

## What `ef_search` buys OpenSearch on 5M vectors

Recall, and CPU ms. One run each; the default's is the median of three.

| Filter | 16 | 32 | Default | 256 |
|---|---|---|---|---|
| None | 0.86, 4.3 | 0.87, 12 | 0.90, 7.9 | 0.90, 7.7 |
| Half | 0.91, 49 | 0.90, 49 | 0.93, 47 | 0.93, 47 |
| A tenth | 0.93, 21 | 0.93, 48 | 0.95, 31 | 0.97, 48 |
| A hundredth | 1, 50 | 1, 62 | 1, 57 | 1, 56 |
| A thousandth | 1, 9.0 | 1, 21 | 1, 35 | 1, 29 |
| The far half | 0.25, 205 | 0.34, 269 | 0.41, 211 | 0.44, 229 |
| One far department | 1, 168 | 1, 264 | 1, 186 | 1, 173 |

None reached 0.95 without a filter. We did not find out why. Perhaps the graph has few links between topics, and a search that enters the wrong one stays there: if so, these vectors are harder on a graph than real
ones, on which it found 0.975. The column for 32 is from the first round, in which all OpenSearch's searches cost more.

## What went wrong

- The first run with updates on Sluice failed the primary: a get after a few flushes read a vector through a closed reader. A run of the checker's vector story had passed with that bug, for it sends no partial updates.
- That story at first made four changes in a minute of faults, as each waited 15 s for a paused node. It now leaves one after 2 s.
- We expected OpenSearch's load to decide the run's length, and gave it 20 cores. It took six minutes. Sluice's took nearly as long on four busy cores of eight, with a generator on two; we did not find what held it back.
  That left too little time for the forced merge of 5M vectors, which our own time limit ended after less than three minutes, with no figure.
