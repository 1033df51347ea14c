# One planner, and a switch down to plain Lucene

## The problem

The search for hits had seven exits. Each was guarded by tests in four classes, and a null from any depth meant "try another". Nobody could say which way a search had gone, so:

- The test that compared answers with and without the shortcuts used a small shard as its reference. A small shard lists its matches with our own matchers and ranks them with our own scorers, so a bug there was on both sides.
- No test could tell whether a shortcut was still reached. [The walks' cache](what-each-cache-gains.md) had lost nearly all of its searches, unnoticed.
- An operator who doubted an answer could not ask for a plain one, nor turn a faulty shortcut off.

## What we built

`Planner` has every threshold that chooses a strategy, and returns an enum for the hits, the total and the facets. The thresholds inside a strategy, such as a window's size or which clause leads in a segment, stay
with it. Strategies and caches are `Technique`s with names. A search's `ShardPlan` says which are allowed and records which ran, as bits. Profiles and metrics read that.

| Question | Options | Choice |
|---|---|---|
| Plan from estimates, or by trying | Document frequencies bound the matches, but filters leave a small and unknown part of that bound | Planning begins to list the matches, as before. A list that is finished is the plan: 89% of search-box searches |
| A strategy that finds out midway that it is the wrong one | A null, an `Optional`, or an exception | `StrategyAbandoned`, with no stack trace. The planner is asked again without that strategy, which is also how a disabled one is passed over. The walks lost their flags and boolean results. It is thrown for 3 search-box searches in 10,000 |
| Where the switch lives | A system property, a cluster setting, an index setting, or the request | The request, to compare two answers at one checkpoint and slow nobody else; and the index, to work around a fault with no change to applications. A property needs a restart. An index's settings already reach each node before a search that depends on them |
| One flag for plain Lucene, or names | | Names with patterns, where `*` is plain Lucene. So there is no second code path for the flag |

## What plain Lucene is

Lucene's weights and bulk scorers feed its collectors, and aggregations are shown one document at a time from doc values. No cache is read or filled. It costs about ten times the CPU on the search box.

Some of our code is still on both sides: the compiler of queries, the reader that applies amendments, sort comparators, the aggregations' buckets, vector search, and the listing of an inner hit's children.
Other tests compare those with models in plain Java, or with OpenSearch.

## The test

`TechniquesTest` asks plain Lucene first, and checks from the profile that nothing else ran. It then asks with everything on, turns off one of the techniques that were used, and asks again, until none is left. Turning off random
pairs would mostly hit techniques that the search does not use; this way each step reaches the next fallback. Last it turns on only two of those that it saw. Hits must be equal to the last bit. The test fails if any technique was never reached.

Two caches, of filters and of norms, had sizes that the test's small segments could never reach. They are now lowered with the others.

166 further seeds showed no difference from plain Lucene. To see that the test can fail we planted seven bugs, and its six standing seeds caught each:

| Planted | First seed to fail |
|---|---|
| A scan keeps deleted documents, which the old reference would have done too | 0 |
| Notes miss the changes | 0 |
| A column is not taken back for an older point in time | 0 |
| A cached filter is not corrected | 0 |
| Amended numbers are not marked in the rows | 0 |
| A cached count subtracts a nested object's new values in place of its old | 1 |
| A walk trusts the point of an amended document | 3 |

## What it costs

A few bit tests for each term and segment, and about ten counters for each search of a shard. [Timed against the release](what-each-cache-gains.md#before-and-after), that does not show. The code grew: the names, the switch, the plain paths and the feed came to about 290 lines more than the old logs and three caches gave back.
