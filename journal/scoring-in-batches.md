# Scoring in batches

## The problem

On the [heavy mix](speed-benchmarks.md#the-heavy-mix), `script_score` took as much CPU as in OpenSearch, and a collapsed search and the whole page 0.7 of it. The target was a sixth. Profiles of 400,000 long listings in two shards showed five causes.

| Kind | Share of its CPU | Cause |
|---|---|---|
| `script_score` | Nearly all of 71% | It was wrapped in Lucene's `FunctionScoreQuery`, only so that a boost would apply last. No strategy could see through that, so Lucene listed the matches, gave up, and ran the script on doc values from the files |
| Collapse; the whole page | 64%; 34% | `cardinality` decompressed each match's keyword, made a string of it, and encoded that again to hash it |
| The whole page | 21% | Several functions multiply to a bound that is far above any real score. `top_scores` skipped little by it, and applied the functions a document at a time |
| Distances | 24% | Lucene's distance query lays a grid of 4,096 cells over the circle, for each shard |
| | 10% | It then lists the whole circle, however few candidates the words have left |

**We had expected the functions' arithmetic to be the cost.** It was a sixth of a `function_score` search. Most searches of the mix match a few thousand listings, and a quarter to a half of such a search is outside the shards.

## One expression for functions and scripts

| Option | Why, or why not |
|---|---|
| Feed the compiled script from columns | It removes the files, and keeps boxes, a dispatch for each `def` and the meters. Not built |
| Compile the script again with known types | A `def` is not a static type: `(c ? 1 : 0.5) / 2` divides whole numbers in one branch. And a new class for each set of parameter types is cold code |
| A batch method on each function | Scripts would need a second mechanism. Not built |
| Fast, inexact logarithms to bound each score, and exact ones for the few that are left | Subtraction in a script makes errors unbounded, so it needs interval arithmetic. Not built |
| **One expression of doubles, where NaN means unknown** | Chosen |

The last has no error path of its own. A missing value, a division by zero, an overflow, a whole number above 2⁵², a negative score or a second value makes that document's result NaN. The ordinary code then runs for it, and fails or answers as it always did. So a batch only has to be right where it is sure.

- Floats are exact as doubles: one rounding after `+`, `-`, `*` or `/` gives the float's own result.
- A `def` whose branches have different types stays a pair, and what follows is computed for both.
- A statement whose value is never read can still fail. Its value is folded into a guard on the result.
- The Vector API's `log` and `exp` round differently from `Math`'s, so those stay scalar. All other loops are plain Java, which the compiler turns into vector instructions.

`BatchFormTest` compares generated scripts with the compiled ones, bit for bit, on values at the edges of each type.

**Functions come before words.** Between two listings the functions differ by a factor of ten, and the words by two. If the result is monotone in `_score`, a batch computes it for a score of 0 and for the most that the words can give. Words are scored only for the documents that may still reach the page, or may fail. That works for scripts too, which have no bound for a whole shard.

A search with a script, or with two functions that vary, now scans in place of `top_scores`. Before phrases and synonyms could be scored in batches, that made the whole page no faster: Lucene then scored every match.

## The other changes

- **`cardinality`** reads the ids of the packed keywords, and the dictionary keeps each id's hash. That is 8 bytes more for each term. A field with so many terms that eight such shards could overflow the dictionary is read from the files, as before: an overflow costs every facet its wide rows. With a heap of 3 GB that is up to about 400,000 terms a shard.
- **A collapsed search** ranks four pages of matches as any other does, and reads only their groups. If they do not fill the page, it tries 32 pages, and then every match.
- **`DistanceQuery`** has Lucene's arithmetic and no grid. It checks doc values when there are few candidates. A sort by distance reads a packed column.
- **`rescore`** uses the same scorers as the first query.

## What each gains

These searches match all 400,000 listings, so each shows one change. They are of three alternating rounds of 20 searches, on three cores of a machine with a load average of 60. All answers were equal.

| ms of CPU | Before | After | ns a match |
|---|---|---|---|
| A script of three fields and a logarithm | 73, 70, 68 | 21, 21, 19 | 175 to 51 |
| The same with a loop, which no batch takes: the wrapper's removal alone | 77, 65, 71 | 64, 66, 58 | 178 to 157 |
| A script that compares a keyword | 49, 52, 48 | 20, 18, 18 | 124 to 46 |
| A sort by the first script | 56, 57, 58 | 20, 20, 19 | 143 to 49 |
| Five functions | 104, 106, 88 | 42, 35, 36 | 248 to 93 |
| A sort by distance | 56, 46, 46 | 31, 32, 27 | 124 to 75 |
| `cardinality` | 300, 321, 316 | 10, 11, 5 | 781 to 22 |

These are seven kinds of the heavy mix, amid updates, with 80 s of warm-up, which was too short for OpenSearch's first round. "After" also has the batched phrases and highlights of other work. None of 1,120 compared answers was wrong.

| Kind | Before, ms | After | OpenSearch 3.5 | Ratio of medians | p50 | p99 |
|---|---|---|---|---|---|---|
| `script_score` | 8.1, 6.6, 6.3 | 4.6, 3.3, 2.0 | 25.5, 11.4, 9.9 | 0.29 | 0.31 | 0.50 |
| `ranked_category` | 2.4, 2.3, 1.6 | 2.0, 2.1, 1.4 | 19.7, 8.2, 5.1 | 0.24 | 0.31 | 0.44 |
| `rescore` | 5.3, 5.9, 4.6 | 3.5, 4.0, 2.8 | 24.8, 10.5, 12.0 | 0.29 | 0.29 | 0.45 |
| `function_score` | 5.4, 2.9, 3.0 | 3.7, 3.5, 2.2 | 23.6, 10.2, 14.6 | 0.24 | 0.32 | 0.35 |
| `distance` | 4.0, 2.9, 2.6 | 3.5, 1.9, 2.0 | 20.3, 7.5, 7.2 | 0.26 | 0.26 | 0.55 |
| `collapse` | 8.6, 6.2, 6.2 | 3.7, 3.1, 2.8 | 41.8, 11.5, 10.7 | 0.27 | 0.24 | 0.35 |
| `whole_page` | 47.8, 42.1, 33.2 | 15.3, 14.9, 11.9 | 133.9, 64.3, 65.0 | 0.23 | 0.18 | 0.34 |
| The seven mixed | 6.9, 8.6, 8.7 | 4.3, 4.3, 3.7 | 16.0, 17.2, 22.1 | 0.25 | 0.41 | 0.37 |

## The limit, and what stands in the way

The first script needs three reads of about 1 ns, two divisions of a lane, and a logarithm of about 4 ns: 8 ns on an idle core, and about twice that on this busy machine. It takes 51.

- Reading the columns was 44% of it. A node then inlined only nine calls deep, and one read outside the heap is that deep by itself. With 15, which is now the default, the script took 15.6, 15.2 and 14.1 ms against 20.3, 20.4 and 19.8.
- Logarithms and exponentials are a sixth to a third. A table by code would serve a field with few values, such as a rating.

Neither would bring the mix to a sixth. A sixth of OpenSearch's `script_score` is 1.9 ms, and a `ranked_category`, which ranks a few hundred matches, costs 1.4 to 2.1 ms under these updates. HTTP, parsing, the fetch and the updates' own work are most of that.

## Idle cores

Shards that are searched in turn share their minimum competitive score and their count, so searching them at once costs CPU. It is done only where that loss is small and the gain is sure:

- The search ranks nearly every match: it has a script, several functions, or a computed sort.
- The shards other than the largest may have 100,000 matches.
- The scheduler lends a thread at once. It does so only while nothing waits and a quarter of the cores are free. Otherwise the shards are searched in turn, as before.

This is the first script above, on three cores, in three alternating turns of 4 s.

| Clients | Searches a second, in turn | At once | p50 in ms, in turn | At once |
|---|---|---|---|---|
| 1 | 49, 50, 51 | 86, 83, 86 | 20, 20, 20 | 11, 11, 11 |
| 2 | 98, 102, 90 | 96, 85, 88 | 20, 20, 21 | 20, 22, 22 |
| 8 | 105, 98, 112 | 106, 111, 116 | 78, 82, 58 | 76, 57, 50 |

A saturated node lends nothing. With two clients it was lower in each turn, by 2, 17 and 2%. There a helper still finishes its shard when the next search arrives, and the clients share the three cores.

Starting a helper only once the first shard has taken long would need no estimate. But the shards feed one collector, which is chosen before the first of them is searched.
