# One order for all pages of a rescored search

**Problem.** With `score_mode: multiply` and a factor under 1, six pages of five showed 10 of 30 products. A shard found `from + size`
hits, rescored its window and sorted them all. Demoted hits fell to the end of whatever had been found, and that end moves with the page.
OpenSearch does the same. No order can agree with OpenSearch on every page, since its pages do not agree with each other.

| Option | Pages add up | Agrees with OpenSearch |
|---|---|---|
| Refuse a page past the window | Yes | It breaks every search whose `size` is above the default window of 10 |
| Sort all matches by final score, by finding `window + from + size` | Yes | Not on the first page. A model with small or negative scores would put hits that it never saw on top |
| All shards' windows, then all their other hits | Yes | Not past the window with several shards, even where scores only rise. Hits would also need a new flag between nodes |
| **Each shard's window, then its other hits, and merge the shards' lists by their next hits** | Yes | On every page if scores only rise, and on every page within the window if they fall |

The last was chosen. `RescorePhase` sorts only the largest window, and `Matches.merge` takes the best of its parts' next hits and
no longer sorts them. That equals a sort by the lowest score so far in each shard's list, so merging in stages, on a node and then across
nodes, gives the same order, and no message changed.

**Cost.** Where scores fall, the first hit after a window can show a higher score than the one before it. `Comparison` reports such a
page as a difference. While a node of an earlier release gathers a search, its pages can still repeat.

**What else was checked.** `RandomPagesTest` compares small pages with one large page on three shards: rescorers with negative and zero
weights, `collapse`, `knn`, hybrid queries, `search_after` with twenty kinds of sort key, `top_hits` and both kinds of inner hits. Before
the fix it failed for rescored hits and for rescored `top_hits`, and for nothing else. `search_after` still needs a sort that leaves no ties.
