# Benchmarks for a real shard, heavy searches and feeds

Three targets had figures from throwaway programs only: 1.0 ms for a search of a 31M shard as one of 400, a sixth of OpenSearch's CPU on heavy storefront searches, and feeds at 0.6 of its CPU.
Work towards them changes the search path throughout, so each needs a benchmark that survives that, and that runs against release 0.5.0. [The manual](../docs/testing/benchmarking.md) has the commands.

**The figures are of release 0.5.0, on four cores of a 32-core EPYC virtual machine whose other cores were all busy.** Its load average was 25 or more, and the host had withheld about a sixth of the CPU.
They show that the benchmarks work and how noisy they are. They are no baseline: always run the release beside the new build.

## A shard as one of 400

A lone node does work that one of 75 groups would not: it fetches every hit, and counts to 10,000. The question was how to leave that out.

| Option | Why, or why not |
|---|---|
| A rig in one process that calls the shard's search, as the prototype did | It gave 2.16 ms as sized, and 1.31 with G1 and 8 GB. But it names a dozen internal classes, needs a patched engine, and hands each search a floor taken from its own recorded answer. It cannot run two builds, and would show no gain when a floor is really shared. Not kept |
| One real shard and 399 empty ones | The gatherer would ask for a share of the count, find the sum too small, and ask again in full. The real shard would also supply every hit. Not built |
| `_source: false` and `stored_fields: _none_` | `HitRenderer` still reads each hit's stored document, and the model could check no hit. Not built |
| **Ask a real node for the last hit of each page** | `from: 23, size: 1` ranks 24 hits and fetches one. With `track_total_hits: 100` and facets of the default `shard_size`, that is a shard's work in the query phase. The model checks that hit's place among all matches, the total and the facets |

Three more things had to be right.

- **The rate.** A full node has six cores for a shard. With three, searches, updates and refreshes all run at half speed, so each checkpoint still serves 2,667 searches. The release cannot keep up with that, and an overloaded node refuses its costly searches, which would flatter it. So the generator leaves out arrivals while eight for each core are unanswered.
- **The collector.** A heap of 4.5 GB would get G1, but a full node's 24 GB gets ZGC. The script asks each build's own launcher.
- **Memory off the heap.** A build could take the whole machine for one shard. The node is told its share by `-XX:MaxRAM`, and the report says whether its memory and index fit that. Nothing enforces it.

The load of 31M was stopped at 25.4M, when a merge into a segment of 3.2 GB took the node and the store to the 25 GB of disk allowed for them. The peak was three times the index, so 31M needs about 35 GB.
That shard was measured, with a generator patched to keep the sellers of 31M. It had a heap of 3.9 GB and three cores.

| ms of CPU | First run | Second run |
|---|---|---|
| **The mix** | **3.63** | **4.12** |
| Share of the real rate that it took | 58% | 46% |
| At 100 searches a second | 6.04 | 7.92 |
| Text; with facets; sorted | 3.07; 5.15; 2.74 | 3.30; 4.48; 4.09 |
| Browsing; with facets | 2.34; 5.61 | 2.97; 4.56 |
| `from`; `search_after` | 3.44; 4.11 | 3.67; 2.68 |
| Searches to warm up; seconds for each kind | 90,500; 8 | 128,500; 5 |
| Answers checked, none wrong | 881 | 438 |

**That is nearly twice the prototype's 2.16, and the gap is only partly explained.** To separate the method from the machine, one process with G1 and 8 GB took both kinds of request in turn, for 25 s each:

| In order | One of 400 | Lone node | One of 400 | Lone node |
|---|---|---|---|---|
| ms of CPU | 2.59 | 3.05 | 2.20 | 2.18 |

A lone node of 31M had cost 1.99 ms with those settings on a quieter day. So the same work drifted by 40% within three minutes, which hides the difference between the two kinds. ZGC with the smaller heap cost about 1.6 times these, as it did in the prototype.

**A wrong guess was that HTTP would be too small to matter.** The network thread alone took 0.3 ms a search, and a full node pays for one call among 5⅓ shards. So a run now ends by sending the same searches to an empty index, and `on_a_full_node` takes off the part that is shared.
The one stretch measured gave 0.85 ms, and so 3.43 for the second run. That probably included compiling an empty index's branches, so the stretch now has a warm-up. It is an estimate, and `cpu_ms` stays the headline.

In the first run's warm-up, the saturated node refused 12 searches because its own copy "may be 10.6 s behind its primary".

## The heavy mix

Two engines agree on scores only while they hold the same outdated versions, which ends with the first update. The options were:

| Option | Why, or why not |
|---|---|
| A model of all 17 kinds | It would be a third search engine |
| Merge both to one segment, and then compare | That drops the caches whose corrections most need checking |
| **Run on copies of the loaded indices** | Everything is compared exactly before the first update. After each round, what needs no word counts is still exact: totals, facets, sources, distances, completions and a category's function scores. Scores of words may differ by 2% plus the share of listings updated |

So a small error in a text score that appears only after updates would pass. The search box's model, and the tests against plain Lucene, have to catch that.

The first comparison found phrase suggestions that scored 19 to 42% apart. The suggester smooths by the number of distinct terms if a shard has one segment, and by its documents otherwise. The load now leaves each shard two segments or more, and they agree.

These are of 400,000 listings, with heaps of 4 GB, 100 searches of each kind in a turn, and 90 s of warm-up. Pairs are Sluice/OpenSearch 3.5.0, in ms. None of 1,020 pairs of answers was wrong. Eight whole pages had other highlights, which were not inspected.

| Kind | Sluice's CPU, each round | OpenSearch's | Ratio of medians | p50 | p99 |
|---|---|---|---|---|---|
| `did_you_mean` | 11.9, 13, 9.9 | 11.7, 8.1, 8.4 | 1.42 | 9.3/5.9 | 32/19 |
| `completion` | 6.3, 6.8, 3.8 | 3.4, 2.9, 1.6 | 2.17 | 4.5/2.2 | 22/8 |
| `id_filter` | 27.8, 27.3, 25.1 | 24.6, 17.3, 23.4 | 1.17 | 23.3/13.5 | 64/35 |
| `script_score` | 8, 6.9, 7.7 | 11, 7.8, 7.4 | 0.99 | 4.8/4.8 | 59/37 |
| `bool_prefix` | 15.6, 10.5, 14.8 | 11.7, 8.3, 8.5 | 1.74 | 6.6/5.8 | 74/24 |
| `highlights` | 6.5, 5.6, 5.1 | 16.4, 12, 11.6 | 0.47 | 5.4/9.2 | 30/31 |
| `ranked_category` | 2, 2, 1 | 7.8, 4.8, 3.9 | 0.42 | 1.6/4 | 11/13 |
| `rescore` | 8, 5.1, 3.5 | 11.2, 7.6, 7 | 0.67 | 3.5/5.3 | 26/26 |
| `function_score` | 4.7, 4.5, 3.7 | 10.5, 8.5, 7.3 | 0.53 | 2.7/4.6 | 25/39 |
| `distance` | 2.6, 2.8, 3.7 | 9.6, 4.8, 6.1 | 0.46 | 2.9/4.2 | 9/13 |
| `many_fields` | 14.6, 8.1, 9.3 | 24.4, 8.9, 11.6 | 0.8 | 5.1/6.6 | 83/59 |
| `collapse` | 8.2, 6.4, 6.9 | 12.5, 8.6, 9.4 | 0.73 | 3.1/5.8 | 106/28 |
| `whole_page` | 43.8, 26.2, 36.1 | 109.2, 46.6, 50.7 | 0.71 | 13/30.7 | 324/222 |
| `edge_ngrams` | 2.4, 1.2, 0.9 | 6.7, 3.6, 3.2 | 0.33 | 1.3/3.1 | 5/15 |
| `exact_fuzzy_or_prefix` | 18.9, 16.2, 14.1 | 51.7, 31.5, 27.4 | 0.51 | 12.8/21.2 | 46/61 |
| `many_facets` | 4.1, 3.1, 4.1 | 19.5, 12.4, 13 | 0.32 | 2.6/8 | 19/70 |
| `fuzzy_dis_max` | 9.5, 8.7, 8 | 44.7, 32.7, 27 | 0.27 | 7.3/20.6 | 26/61 |
| `mix` | 9.7, 8.9, 7.8 | 23.1, 14, 12.8 | 0.63 | 4.6/7 | 67/61 |
| `open_mix` | 17, 11.8, 12.1 | 22.2, 30.3, 19.2 | 0.55 | 5.6/7.2 | 70/56 |

**OpenSearch was still compiling in the first round,** so the default warm-up is now four minutes. A kind's rounds differ by up to a factor of two, and the mix's by a quarter once warm. Updates alone took 0.10 to 0.13 cores in both engines, but one sample of OpenSearch had 1.2.
Whatever runs in the background is charged to the kind of the moment, so judge a single kind with `--kinds` and more `--searches`.

## Feeds and product pages

The first run ended at its first `_reindex`, since OpenSearch's answer had more than the 8 KB of headers that the client reads. The benchmark now polls a task.
Bulks are rendered beforehand, so that making descriptions takes no CPU from the engines. The store still shares their four cores, which counts against Sluice's rate but not its CPU.

These are of 100,000 short and 20,000 long listings, a tenth and a fifteenth of the default, with a load average of up to 74. Each cell has the three rounds. Every check passed.

| Feed | Sluice, µs | OpenSearch | Ratio | Sluice, a second | OpenSearch | Ratio |
|---|---|---|---|---|---|---|
| `load_short` | 105; 84; 89 | 73; 72; 111 | 1.22 | 31,949; 43,303; 30,568 | 58,615; 56,305; 25,332 | 0.57 |
| `reindex_short` | 105; 82; 100 | 68; 66; 94 | 1.47 | 22,971; 26,576; 19,487 | 38,859; 33,503; 17,354 | 0.69 |
| `change_short` | 137; 101; 154 | 131; 105; 122 | 1.12 | 26,204; 33,284; 18,816 | 39,360; 48,741; 23,811 | 0.67 |
| `load_long` | 594; 527; 695 | 458; 451; 502 | 1.30 | 6,409; 6,969; 4,113 | 10,368; 9,337; 8,903 | 0.69 |
| `reindex_long` | 533; 511; 559 | 495; 431; 500 | 1.08 | 5,310; 4,923; 4,449 | 4,655; 6,254; 5,113 | 0.96 |
| `change_long` | 642; 658; 673 | 542; 465; 614 | 1.21 | 6,297; 4,961; 5,418 | 10,067; 11,071; 8,229 | 0.54 |

A feed this small lasts two to five seconds, so its ratios are rough: one engine's CPU varied by up to a half between rounds, and its rate by more than twice. The 12 s of waiting for merges also add some idle CPU.
One load of 400,000 long listings, amid other work, took 895 µs against 947. Use the full size to judge a change.

Each kind of single request ran for 2 s a round, on the standard store.

| Request | Sluice's p50, ms | Over one request to the store | OpenSearch's p50 | A second, Sluice/OpenSearch (medians) |
|---|---|---|---|---|
| `write` | 104; 96; 90 | 3.4; 2.5; 2.6 | 6.4; 4.9; 6.4 | 10/133 |
| `get` | 101; 102; 97 | 3.8; 4.6; 4.0 | 1.6; 2.1; 2.0 | 10/355 |
| `stale_get` | 99; 98; 94 |  | 1.9; 2.1; 2.3 | 10/366 |
| `stale_get_32_clients` | 98; 100; 100 |  | 5.1; 3.8; 4.0 | 314/6,712 |
| `stale_multi_get` | 96; 104; 98 |  | 4.8; 5.6; 5.1 | 10/147 |

## The slow store

One run of the standard traffic, on a build from shortly after the release, met both targets for that store. It had four nodes, four shards of 5,000 items with three replicas, 250 updates and 150 searches a second, and lasted 90 s after a minute's warm-up.

| | Measured | Target |
|---|---|---|
| Freshness, p99 of the worst minute | 1.21 s | 1.4 s |
| Acknowledgment p50; p99 | 171; 287 ms | p99 450 ms |
| Store requests a second | 18.2 | 20 |
| Searches answered; routed p99 | All 13,542; 27.7 ms | 25 ms, which it missed. The generator shared the four cores, and was itself 7 ms late at p99 |

```sh
bin/sluice up --dir /tmp/slow --nodes 4 --zones 3 --store-latency slow --processors 2
bin/sluice bench --cluster /tmp/slow --shards 4 --items 20000 --updates 250 --searches 150 --ramp 40s --warm-up 60s --duration 90s
```

## Scripts that were adapted

`bench/many-indices.py` and `bench/refeed.py` now take seeds and alternate builds. Both ran only at toy sizes, and the second without its pinning, which needs nine cores.
The script that timed a new node was left out. It pages out another process's memory and reads the segment format by itself, and `bench/large-segment` already times a new copy.
