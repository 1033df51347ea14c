# The heavy mix, in small steps

The [heavy mix](speed-benchmarks.md#the-heavy-mix) took 0.178 of OpenSearch's CPU, against a target of 0.167. Its profile had no peak: of 89,000 samples, no method of ours had over 2.2%. So we took the largest groups in turn.

| Share of the process | Where |
|---|---|
| 21% | Scoring and ranking, of which the formulas' own arithmetic was 2.5% and synonyms 1.3% |
| 10% | Expanding fuzzy words, rewriting the result, and naming it for the caches |
| 10% | Fetching, of which highlights were 4% |
| 10% | HTTP, and handing the search between threads |
| 9% | Listing matches |
| 7% | Compiling the query |

## What each change gains

Two nodes took the same searches at the same time, amid updates, on three cores of a machine with a load average of 40 to 60. Figures are ms of the search threads, for 600 searches of a kind after 42,000 of the mix. It was one run, and the kinds that nothing touched moved by up to 5%. The changes were timed together, so a kind shows one only where no other reaches it.

| Change | Kind | Before | After |
|---|---|---|---|
| Formulas in vectors. Synonyms add their frequencies from memory, where a document with two read the file | `many_fields` | 2.42 | 2.03 |
| Those, and a text goes to Lucene's highlighter only if it has all words of a phrase | `whole_page` | 6.46 | 5.49 |
| Those formulas, and a fuzzy word stays one clause. A tiny segment that has listed its neighbours is not asked again | `fuzzy_dis_max`; `exact_fuzzy_or_prefix` | 3.98; 4.24 | 3.57; 3.86 |
| Shards share a floor and a fuzzy prefix, and only the node's best completions are read | `completion` | 0.59 | 0.55 |
| Only the highlighted members of a source are parsed | `highlights` | 1.38 | 1.35 |
| A tiny segment seeks its own terms in a list of ids | `id_filter` | 2.05 | 2.05 |
| All of them, in three turns of 8,500 | The mix | 1.97, 2.06, 1.95 | 1.83, 1.92, 1.83 |

The last two changes gained nothing that this run can tell. They stay, since the work that they spare grows with a source's members and with a shard's segments.

**A fuzzy word as one clause** changes rounding. Lucene flattened the spellings of several optional words into one sum, and now each word's sum is rounded first. Only the order of that sum differs, and every strategy rounds alike. In a comparison with the build before, 4 of 3,060 searches had a score that differed in its last bit.

## What gained nothing

**A real bound for each word.** [We had named that](essential-words.md) as the next step: a word's highest score assumed an endless frequency. [The patch](patches/real-bounds-of-words.patch) keeps the shortest text for each frequency beside a term's impacts.
`many_fields` took 2.28 ms with it and without, and `whole_page` 5.53 against 5.51. We think that some short title repeats any common word, so the bound falls too little. We did not count that.

**Leaving a window to the contenders.** A scan of bits gave 32,768 documents before it looked at the page's last score. Stopping sooner moved none of six kinds by over 2%, since words lead those. It stays for [a lone `distance_feature`](catalog-types.md#warm-and-led-by-points).

We also counted a cache of each fuzzy word's neighbours at about 1% of the mix, and did not build it. Most of an expansion is finding 50 terms in nine segments, which only united postings would spare.

## Against OpenSearch

`bench/heavy-mix --items 400000 --heap 3g` ran twice beside OpenSearch 3.5, and passed its checks both times. The generator shared the nodes' cores, and the machine's load average was 50 to 100. Ratios are of the rounds' medians.

| | `c97560fa`, three cores, two minutes of warm-up | `1c14410a`, two cores, four minutes |
|---|---|---|
| ms of CPU a search of the mix | 2.86, 3.17, 3.02 | 2.93, 2.17, 3.25 |
| OpenSearch's | 16.8, 13.8, 16.0 | 13.7, 13.3, 13.2 |
| As a share; at random instants | **0.188; 0.30** | **0.221; 0.37** |
| The worst kind, which is completion | **0.82** | 0.43 |
| Kinds with a higher p50 or p99 | None | **`ranked_category`'s p99, by 3%** |

**The sixth is not met.** The earlier 0.178 was of ten cores, so these runs do not show whether the gap has narrowed. Only the side-by-side figures above do, by 6 to 7% of the search threads.

A turn of the mix lasts about a second, and one of completions a sixth of that, so a compilation or a refresh can decide it. One node's rounds differed by half. A run on quiet cores, with longer turns, is still owed.

## At random instants

At 42 searches a second a node took 7.4 ms a search, of which the search threads had 2.5. Compiling took 1.3, and uploads and the other work of 62 updates a second about 2. The network thread took 0.7, and auditing files 0.2.
The search threads alone are then about a sixth of OpenSearch's figure. So that row is a measure of a nearly idle node, and no work on searches can bring it to the target.
