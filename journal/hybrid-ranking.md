# Hybrid ranking

## The problem

A hybrid query ranks by words and by vectors apart, and fuses the two. A document's final score depends on the lowest and highest scores, or the ranks, in all shards.
Every other search here knows a hit's score inside its shard, and the merging of hits, the relays and the early fetch of likely hits all rest on that.

## Options

| Design | For | Against |
|---|---|---|
| The gatherer runs one search for each query, and one for totals and facets | No change below the gatherer | Each may see another checkpoint, so a listing could show twice, or its facet disagree. Pinning views first costs a round. Not built |
| One Lucene query with a collector for each part, as OpenSearch has | One pass | It scores every match of the union, and none of our ways to the best hits would apply. Not built |
| **One call, in which the node plans each query as a search of its own on the same open readers** | One checkpoint by construction. Each part keeps its skipping, kept leaders and filter caches. Totals and facets use the ordinary counting, on a `bool` of the parts | Each part is compiled twice. The `knn` runs once, since a shard remembers what it expanded to |

A candidate travels as an ordinary hit whose sort value is the number of its query, so messages and relays needed no change. A node that has the whole search fuses and fetches
at once. Any other holds its views for a second round. That includes a search's last try, which for other searches fetches everything at once. So it [may start again more than once](bugs/hybrid-search-loses-two-nodes.md).

## Whose depth?

OpenSearch takes `pagination_depth` candidates from each shard, so its scores change with the number of shards. One list of that depth for the whole index would be cheaper to relay, and give
the same ranking after a split. We kept OpenSearch's meaning, since weights that were tuned there should rank alike here. The lists are cut to the best 10,000 wherever they are merged, which
bounds memory, and does not depend on how shards are grouped.

## What was checked against what

OpenSearch's plugin for hybrid search is not on Maven Central, so no answer was compared with it. The formulas and their special cases were read from its source, and the tests' numbers worked out
from them. Two are odd, and kept: under `z_score` a score that equals the mean becomes the *raw* highest score, and the geometric and harmonic means reward a document for missing a query.

The scripts were compared with OpenSearch 3.5 and its vector plugin, in 26 cases. Scores agree to five places, and statuses agree, but for a plain `cosineSimilarity` with a stored zero vector, which fails there and is 0 here.

## Wrong guesses

- That Spring AI could join the Spring Data test program. It is compiled against version 2 of the Java client, and fails on 3 with `NoSuchMethodError`.
- That its failing similarity threshold was our bug. Its exact search halves the script's score, and OpenSearch 3.5 already gives (1 + cosine) / 2, as we do.

## Speed

Through HTTP, on 43,000 product names with 384 dimensions in one segment, on three cores of a busy machine. The medians of the last two of five rounds, in ms:

| `match` | `knn` | Both in a `bool` | `hybrid` | With a stored pipeline | `knn_score` of all | The same in Painless |
|---|---|---|---|---|---|---|
| 1.0, 0.8 | 1.7, 1.4 | 1.8, 1.8 | 1.5, 2.1 | 2.0, 2.5 | 54, 65 | 43, 42 |

Fusing costs nothing that shows. A stored pipeline adds 0.4 ms, since the body is parsed again with the definition in it.

The scripts took a microsecond for each vector. Distances avoided vector instructions, so that every copy gives the same score. Four fixed lanes, with no fused multiplication and a sum by hand, keep that.
In a loop by themselves, three times each, a cosine went from 520 ns to 160, an inner product from 196 to 60, and `l2` from 414 to 97. The table is from before that.
