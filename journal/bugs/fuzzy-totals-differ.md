# Fuzzy totals differed from OpenSearch's after updates

**Seen.** Two runs of the heavy mix each failed one comparison: a search with fuzzy words had a total of 736 against OpenSearch's 764, and one of 4,182 against 4,184.
The code that expands fuzzy words had just been rewritten, so we suspected it.

**Narrowed.** We sent only that kind of search to both engines, on 400,000 listings with 200 updates a second.

| | Differ |
|---|---|
| 1,500 searches before any update | 0 |
| 4,500 after updates | 19 |
| 447 single words, once the updates had ended | 16 |
| Those 16, with `max_expansions` at 500 in place of 50 | 0 |
| All 447, after both engines had merged their deleted documents away | 0 |

**Cause.** A fuzzy word stands for a shard's 50 nearest terms. A term that only replaced documents had stays in its segment until a merge, and pushes out the 50th. Each engine merges at its own times.
Neither answer is wrong, and [the manual](../../docs/reference/edge-cases.md) already said so. The check was wrong. Sluice has since [stopped counting such terms](deleted-terms-use-up-expansions.md), so only OpenSearch's answer still depends on its merges.

**Change.** After updates, the heavy mix counts such answers apart, and fails if they are over two and 1% of the kind. It excuses any difference in those, of whatever size. Before updates it still allows none.
`TechniquesTest` compares these searches exactly with plain Lucene on the same segments, amid updates.

We did not raise `max_expansions` in the compared searches, since four words over two fields could then pass the limit on clauses.

**Again.** A longer run on 9b22d344, with 42,860 updates, failed that limit: three of 90 answers differed in each of two fuzzy kinds. We left the limit as it is. Fuzzy words had again been rewritten, so that build and 0130ae7b each took those two kinds beside OpenSearch, with about 17,000 updates. Both passed with the same counts: none of 300 answers differed before the updates, and in one of 120 a score drifted afterwards.
That shows no change, but it did not reach the failure either. We did not narrow the six answers themselves.
