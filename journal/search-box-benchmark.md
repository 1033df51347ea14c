# A benchmark for the search box

## The problem

The standard traffic has few brands, OR queries with millions of matches, and a head of searches that repeat. Shoppers' searches are narrow, carry a broad filter and seldom repeat.
On such traffic from another generator, release 0.3.0 cost several times what our figures suggested, and most of all in its first minute, which we never measured. Only routed searches had a model, and scores had none.

## The traffic

[The manual](../docs/testing/benchmarking.md#the-search-box) has its shape. What took a decision:

| Question | Options | Choice |
|---|---|---|
| Where do searches' words come from? | A distribution of their own; or one listing's title | A title. Words then occur together as in the catalog, and the same code serves real products |
| Repeats | Whatever a Zipf law gives; or a set share | A set share, with the rest drawn again if they were seen in the last minute. A Zipf law's share depends on the rate, and a test's rate is far below a shop's |
| The cursor of `search_after` | Any listing's values; or the last hit of a page that was answered | The real one. Any listing's would be uniformly deep |
| Spelling of invented words | The standard catalog's numbered syllables; or random ones | Random. Numbered words fill their space, so every one has hundreds of neighbours for `fuzziness` |

My first guesses were far too narrow. On 1M listings, text with facets first had 124 matches on average, and browsing 676. More skew, and everyday words among a category's own, gave 557 and 1,643, but the median text search still matched
one listing. Choosing a title's words by how well known they are gave 817, and a median of 5 for plain text. The aim was the other generator's 31M: a mean of 25,000 and a median of 200 to 500. The table at the end has ours.

The rig's first index had 124 segments for 1M listings, because a shard merges the last of a load only 10 s after it. The rig and the command now wait for that.

## The model

| Option | Why not, or why |
|---|---|
| Compare with a second engine | Scores and visible writes differ between two engines under updates |
| Keep the catalog in memory, and scan it for each answer | Gigabytes at 31M, and a scan for each |
| Try every set of writes that a search may have seen | Exact, but exponential in shards |
| **Compute every listing twice after the run, offer it to the answers that have its rarest word, and keep a least and a most for each figure** | Chosen. It needs no memory for listings, and no CPU during the run. 950 answers on 31M take one to two minutes on three cores |

Where no recent write touches a search's matches, least and most are equal. That was 85% of answers at 62 updates a second. For the rest the model bounds each count, but does not prove that all come from one checkpoint; `sluice check` does that.
Scores use the same bounds, since outdated versions stay in the statistics for an unknown time.

`ShopModelTest` spoils a real node's answers in eleven ways, and requires that every one is caught. It found a hole: a later page by score could lose a tied first hit unnoticed. A short page must now end where the matches end.
One remains: after updates, ties with the cursor of a `search_after` by score are not judged.

## Release 0.3.0 and OpenSearch 3.5

`bench/search-box`, on a 2.8 GHz Ice Lake virtual machine whose 32 cores were all busy with other work, **so trust CPU ratios more than times**. One node, its store and the generator shared three cores. There were no replicas, 62 updates a second and 30% repeats.
OpenSearch had a local translog, and no concurrent segment search. The heap was 4 GB, and 8 GB for 31M. Each turn began with a new process and a warm page cache. CPU is the whole node's, in ms for each answered search.
"Cold" is the first minute, and "later" begins at 85 s and lasts 35 s (105 s and 45 s on 31M). Lists are of alternating turns.

| Shape, searches a second | System | CPU, cold | Unanswered, cold | CPU, later | p50, later | p99, later |
|---|---|---|---|---|---|---|
| 31M in one shard, 50 | 0.3.0 | 45.8, 56.7, 48.1 | 2%, 16%, 4% | **23.9, 25.2, 28.0** | 14, 15, 19 | 148, 152, 235 |
| 4M in 2 shards, 100 | 0.3.0 | 15.1, 17.3, 18.0 | 0, 2%, 0 | 7.2, 7.6, 8.9 | 4.9, 5.4, 7.1 | 33, 37, 55 |
| | OpenSearch | 39.7, 25.9, 25.3 | 17%, 0, 0 | 26.0, 17.6, 19.5 | 101, 10, 26 | 3,021, 115, 340 |
| The same after four minutes, one turn | OpenSearch | | | **13.7** | 11 | 94 |
| 1M in 32 shards, 50, one turn | 0.3.0 | 37.7 | 4% | 22.8 | 19 | 153 |
| | OpenSearch | Overloaded | 98% | 50.4 | | |
| The same at 20, later from 60 s, one turn, beside a test suite on the same cores | 0.3.0 | 83 | 8% | 50 | 43 | 708 |
| | OpenSearch | Overloaded | 65% | 112 | 82 | 568 |

**Two minutes do not warm OpenSearch.** Its optimizing compiler still took a third of a core then, so the three short turns flatter Sluice. Against its figure after four minutes, 0.3.0's median is 0.55 and not 0.39. I lost 0.3.0's own long turn, by deleting its folder too early. Give both `--warm-up 4m`.

The model passed every answer that it checked of 0.3.0, over 12,000, and of OpenSearch on 2 shards, over 6,000. OpenSearch admitted an error in a facet's counts in a fifth of those.
In its overloaded turn on 32 shards it failed the check, and that ended those turns. The five answers shown were off by one listing or one version, as they would be if its refreshes had fallen over 5 s behind. I did not confirm that. The same index passed all 1,215 checks in the next turn. On 32 shards, three cores were too few for either system, and those rows need repeating on a quiet machine.

Each kind alone, as the median of the turns above, for 4 to 6 s each:

| Shape | System | Text | With facets | Sorted | Browse | With facets | `from` | `search_after` |
|---|---|---|---|---|---|---|---|---|
| 31M | 0.3.0 | 16.3 | 31.8 | 19.2 | 24.2 | 44.8 | 22.4 | 23.1 |
| 4M in 2 | 0.3.0 | 6.5 | 9.2 | 6.9 | 6.4 | 9.3 | 7.4 | 7.0 |
| | OpenSearch | 12.4 | 18.4 | 13.4 | 15.0 | 24.0 | 15.2 | 15.8 |
| 1M in 32 | 0.3.0 | 19.9 | 27.9 | 22.5 | 10.9 | 14.0 | 17.9 | 17.3 |
| | OpenSearch | 34.8 | 70.1 | 37.2 | 35.9 | 65.4 | 39.2 | 45.3 |

With no searches, updates and idling took 0.09 to 0.13 cores on 31M, 0.18 to 0.22 on 2 shards and 0.37 on 32. At these rates that is **2, 2 and 7 ms of each search above**. So a search of 2 ms can only be seen at 500 a second or more.

| Load, one run each | 0.3.0: listings a second; µs of CPU each | OpenSearch |
|---|---|---|
| 4M into 2 shards, three cores | 24,300; 108 | 18,200; 145 |
| 1M into 32 shards, three cores | 16,200; 184 | 14,500; 173 |
| 31M into one shard of 10.3 GB and 22 segments, six cores shared with builds | 20,300; 212 | Not run |

The catalog of real words was checked on 30,000 listings of 0.3.0, with WANDS and with Bright Data's Lazada sample, and not timed. With WANDS the mean search matches 1.7% of the catalog, against 0.1% with invented words, so it is the harder one.

## Earlier figures of 0.4.0

These are of commits shortly before 6b73bfa7, so before notes beside postings, wide facet rows and warming by replay. [The manual](../docs/performance.md#the-search-box) has later ones. Misses are in bold.

`bench/search-box --heap 8g -- --items 31000000 --searches 80 --warm-up 20s --duration 40s`, on four cores of a busy machine with 2.8 GHz Intel cores. Both builds had a copy of a shard that 0.3.0 had loaded, and took turns.

| 31M listings in one shard | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| CPU ms a search | A tenth of 0.3.0's | **10.1, 10.2, 9.2** | 25.7, 25.8, 23.6 |
| p50, ms | | 5.1, 5.1, 4.8 | 13.7, 14.3, 14.0 |
| p99, ms | 150 | 62, 54, 54 | 172, 180, 139 |
| Cold: CPU ms a search | Twice the warm | **37, 27, 25** | 38, 42, 47 |
| Cold: p99, s | | 9.9, 6.7, 5.3 | 2.5, 6.6, 6.0 |
| Cold: unanswered, of 4,800 | None | **13, 5, 0** | 0, 2, 0 |

At that rate updates and idling are over 1 ms of each search. At 400 a second on eight cores, after 160 s, one run of 0.4.0 took **6.2 ms** a search, with a p99 of 53 ms. Its first minute left 586 of 24,065 unanswered.

Smaller shards ran on four cores of a quiet machine, with a 4 GB heap: `sluice bench search-box --warm-up 30s --duration 35s`. The host was busy in the second run of 0.3.0. Neither build had been compared with a warm OpenSearch in turns.

| | 4M in 2 shards, 300 a second: 0.4.0 | 0.3.0 | 1M in 32 shards, 100 a second: 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| CPU ms a search | 1.8, 2.1, 2.1 | 3.9, 4.1, 4.4 | 4.1, 4.5, 4.7 | 10.8, 11.4, 12.0 |
| p50, ms | 1.4, 1.7, 1.7 | 3.1, 3.3, 3.5 | 2.3, 2.5, 2.6 | 7.0, 7.4, 8.0 |
| p99, ms | 8.9, 9.7, 9.7 | 21, 23, 24 | 11, 14, 14 | 87, 83, 84 |
| Cold: CPU ms a search | **5.2, 5.5, 5.6** | 7.9, 9.8, 9.6 | **13, 14, 14** | 28, 40, 36 |
| Cold: unanswered, of 18,068 and 5,943 | 0, 0, 0 | 0, 767, 0 | **30, 41, 54** | 579, 1,947, 1,041 |
| Loading, one run: listings a second; CPU µs each | 30,600; 111 | 30,600; 111 | 21,300; 188 | 21,200; 187 |

## The roofline on 31M

The model counted the work of 2,791 searches. A loop in C on this machine read 9.5 GB/s in order. Scattered over 1 GB, a cache line cost 40 ns with huge pages and 85 ns without, or 270 and 420 ns if each read waited for the last.
The other costs are assumed:

- A leading listing, which has the rarest word or is in the category, costs 2 ns to decode and to test against filters kept as bits. Any other posting costs 0.25 ns in bulk. A posting is 1.5 bytes.
- A match needs one row of 16 bytes, with its length, sort keys and facet values. That is a cache line and 40 ns if matches are scattered, and 5 ns if they lie together, as in category order.
- A request costs 0.15 ms, with 36 hits fetched.

| Kind | Matches: mean; median | Leading | All postings | MB: scattered; together | Floor, ms: scattered; together | 0.3.0 |
|---|---|---|---|---|---|---|
| Text | 12,800; 220 | 75,000 | 509,000 | 1.6; 1.0 | 0.9; 0.5 | 16 |
| With facets | 20,600; 230 | 78,000 | 466,000 | 2.0; 1.0 | 1.2; 0.5 | 32 |
| Sorted | 19,500; 130 | 97,000 | 447,000 | 1.9; 1.0 | 1.2; 0.5 | 19 |
| Browse | 67,900; 11,000 | 210,000 | 210,000 | 4.7; 1.4 | 3.3; 0.9 | 24 |
| With facets | 58,300; 11,900 | 162,000 | 162,000 | 4.0; 1.2 | 2.8; 0.8 | 45 |
| `from` | 45,700; 6,800 | 160,000 | 319,000 | 3.4; 1.2 | 2.3; 0.7 | 22 |
| `search_after` | 52,200; 7,300 | 154,000 | 186,000 | 3.6; 1.1 | 2.6; 0.7 | 23 |
| **Mix** | 32,700; 1,300 | 116,000 | 374,000 | 2.7; 1.1 | **1.8; 0.6** | **25** |

These floors visit every match and keep no result. Free repeats would take 30% off, and searches without facets may skip. They leave out the work for each segment, phrases' positions and the expansion of misspellings.
Words' matches lie together only in part, so the true floor is between the two.

Bandwidth is not the limit: 2.7 MB take 0.3 ms. Scattered reads are. One for each match is already 1.3 ms, and five columns would be five. **So 2 ms needs matches that lie together, or one row for each, on huge pages.**
