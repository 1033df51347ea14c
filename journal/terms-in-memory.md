# Terms in memory, for spelling, completions, prefixes and ids

Four kinds of [heavy search](speed-benchmarks.md#the-heavy-mix) cost as much as in OpenSearch, or more: did-you-mean, completion, filters of thousands of ids, and `bool_prefix`. The target was a sixth of its CPU for the mix, and half for any kind.
Profiles put most of each in Lucene's dictionary: building automata for it, seeking in it, and copying its blocks through checked reads. [Another entry](scoring-layered-text.md) has the other kinds of text.

All figures are from three cores of a 32-core EPYC virtual machine, with a load average of 20 to 65. The generator shared those cores. The same work differed by a third from run to run.

## The result

`29d3babb`, `bf83dba5` and OpenSearch 3.5.0 took the same searches in turn, amid updates. The second build has other work in it too. Cells are each round's ms of the whole process's CPU. Latencies are Sluice's/OpenSearch's, and the mix is of these nine kinds.

| Kind | Before | After | OpenSearch | Ratio of medians | p50 | p99 |
|---|---|---|---|---|---|---|
| `did_you_mean` | 11.0; 10.3; 11.3 | 4.0; 2.8; 3.0 | 21.1; 6.7; 7.5 | 0.40 | 3.5/8.6 | 42/55 |
| `completion` | 4.0; 4.8; 3.8 | 2.8; 2.0; 1.1 | 6.0; 2.9; 2.6 | 0.69 | 2.6/3.0 | 21/19 |
| `id_filter` | 20.4; 21.4; 20.8 | 5.2; 4.6; 4.0 | 19.0; 17.2; 17.1 | 0.27 | 5.3/15.9 | 36/45 |
| `bool_prefix` | 7.8; 9.9; 8.8 | 1.9; 3.5; 2.8 | 12.8; 9.7; 7.8 | 0.29 | 2.8/7.3 | 22/35 |
| `highlights` | 4.4; 5.3; 4.0 | 3.4; 4.3; 2.1 | 12.2; 14.6; 10.2 | 0.28 | 3.5/10.4 | 19/45 |
| `many_fields` | 9.1; 11.2; 6.3 | 5.9; 6.0; 4.0 | 11.6; 16.8; 10.2 | 0.51 | 2.9/8.7 | 58/84 |
| `edge_ngrams` | 0.9; 1.2; 0.6 | 1.1; 1.4; 0.9 | 2.8; 6.0; 1.8 | 0.40 | 1.2/2.8 | 10/13 |
| `exact_fuzzy_or_prefix` | 11.2; 12.9; 11.2 | 9.3; 9.3; 5.8 | 27.3; 38.8; 26.6 | 0.34 | 7.5/26.3 | 38/68 |
| `fuzzy_dis_max` | 7.5; 9.2; 7.0 | 7.0; 8.2; 6.3 | 29.8; 45.2; 35.5 | 0.20 | 6.6/29.4 | 41/80 |
| `mix` | 9.7; 10.0; 9.8 | 4.5; 4.4; 3.9 | 16.9; 17.1; 13.3 | 0.26 | 3.4/9.9 | 28/65 |
| `open_mix` | 12.1; 12.7; 11.7 | 7.8; 9.1; 6.3 | 16.6; 19.2; 13.2 | 0.47 | 4.9/10.8 | 21/60 |

```sh
bench/heavy-mix --items 400000 --heap 3g --index-of base new=bin/sluice base=OLD/bin/sluice opensearch=OPENSEARCH -- --warm-up 90s --searches 200 --open 4s --checks 15 \
  --kinds DID_YOU_MEAN,COMPLETION,ID_FILTER,BOOL_PREFIX,HIGHLIGHTS,MANY_FIELDS,EDGE_NGRAMS,EXACT_FUZZY_OR_PREFIX,FUZZY_DIS_MAX
```

**The mix went from 0.58 of OpenSearch's CPU to 0.26, which misses the sixth.** Completion and many fields are over half, and completion's p99 is a tenth higher. `edge_ngrams`, which this work does not touch, cost more in all three rounds, and we do not know why.

The warm-up was 10,000 searches, and a turn of the cheap kinds lasts a third of a second. So compiling and updates weigh on them: in turns of 4 s, completion took 1.0 ms and did-you-mean 1.9 to 2.5. A run with the default warm-up on quiet cores is still owed.

Of 1,080 pairs of answers, one differed: after updates, a fuzzy search's total was 4,182 against 4,184. Each answer of the new build is compared with both others, so it agreed with one, and those two disagreed.
A word's 50 spellings can include those of deleted documents until a merge, which would explain it. That was not confirmed.

## The floors

These are counted, and not measured. A request costs about 0.4 ms outside the shards here, which is half of what a completion now takes. Fetching 24 hits takes 0.1 ms, and a plain text search 0.4 more.

| Kind | What it cannot avoid | Floor, ms |
|---|---|---|
| Did-you-mean | Two words in two shards, each compared with some hundreds of terms at 25 ns, and about 200 counts of two cache misses each | 0.5 |
| Completion | Two binary searches in each segment, and 16 seeks and documents | 0.5 |
| 4,500 ids | 54 KB of JSON at 300 MB/s, 40 ns to hash and find each id, and the text search | 1.3 |
| `bool_prefix` | A plain search in four fields, if the prefix's documents are at hand | 1.0 |

## One list of terms, and what is kept beside it

`TermList` is a field's terms in order, in two arrays, so a prefix is a range of places. `Vocabularies` already held such a list for fuzzy words, once searches had spent as much on the file as reading it takes. It now does that for any `TermStructure`.

| Structure | Beside the list | Bytes a term, apart from its text | Serves |
|---|---|---|---|
| `Vocabulary` | Each term's length and letters, as 32 bits | 8 | Fuzzy words and spelling |
| `TermFilter` | A Bloom filter, and no list | 2 to 4 | Counts of shingles, most of which no segment has. Lists of ids where the next does not fit |
| `InvertedField` | A filter, a hash table, and all postings in one array | 20, and 4 a posting | Lists of ids, and prefixes of short fields |
| `Completions` | Weights, and a tournament of their blocks | 8 | Completion, exact and fuzzy |

**One structure with everything** was the first plan. But a description's postings are 400 bytes a listing, shingles need only the filter, and completions need another order. So they share the list, the rent and the cache, whose limit rose from 1/32 of the heap to 1/16.

**Spelling.** Lucene's `DirectSpellChecker` has a hook for finding terms, but looks the typed word up in every segment itself. So `Speller` makes the same choice from either source, and `SpellerTest` compares it with Lucene's.

**Completions** are stored by grade of weight, so a prefix is in up to 256 places. Keeping that order in memory would still take a binary search for each grade. Sorted by form, with the heaviest of any range at hand, one queue serves all segments, and the file is read only for the forms that may be shown.
Texts stay in the file, which halves the memory. A fuzzy prefix walks the sorted forms as a trie, and needs only the bare Levenshtein automaton.

**Prefixes and lists** are a `TermSet`, united at most once for a search. Lucene did that again to list, to score and to count. A set is not united at all while checking the few candidates is cheaper.

| For a list of ids | Verdict |
|---|---|
| Look the ids up once in the facets' dictionary, and check candidates in their rows | Not built. A unique field would widen every facet's rows, and `_id` has none |
| Check each candidate's doc values | Kept for few candidates. Each takes about 2 µs, since its block of terms is unpacked |
| Gallop through the sorted list in memory | Replaced. Its dependent cache misses were 15% of the search |
| **A Bloom filter, then a hash table, each step in a loop of its own** | Kept |
| A 32-bit hash for each document, with only its hits confirmed | Not built. It is the next step for a large segment that has most of a list's ids |

What each step gained, in ms of CPU without the compiler's threads. Each figure is one run of 4 to 6 s after a minute's warm-up, on 400,000 listings.

| Step | Completion | Ids | `bool_prefix` | Did-you-mean |
|---|---|---|---|---|
| Before | 3.1 | 17.6 | 7.7 | Not run |
| Terms in memory, and sets united once | 0.8 | 5.9 | 2.0 | 1.7 |
| Ids sorted as numbers, and shared by the shards. Lucene's sorting and packing had been 20% | | 4.9 to 5.2 | | |
| The hash table | | 4.0 | | |

## A large segment

One segment of two million short listings, routed by 5,000 sellers, with a heap of 3 GB. None of its fields but the brand fits the cache. Each cell has the last three of four rounds, in ms of CPU. The builds ran one after the other, and their hits had the same checksums.

| Search | Before | After |
|---|---|---|
| Routed, with a `post_filter` on the prefix of a unique keyword | 21.2; 21.1; 21.0 | 0.46; 0.39; 0.35 |
| The same on a brand | 2.28; 1.61; 1.70 | 1.74; 0.94; 0.94 |
| The same on a title's words | 2.22; 2.42; 2.85 | 0.98; 0.73; 0.55 |
| A word, among 4,000 values of a unique keyword | 12.3; 11.2; 10.9 | 5.3; 6.0; 5.8 |
| The same by `_id` | 10.5; 10.2; 6.9 | 7.9; 6.8; 7.1 |

A keyword's prefix is a range of ordinals, which a candidate's doc values answer. A text has none, so only the seller's stretch of the postings is united.
**That alone gained little (1.8 to 2.1 ms),** since opening ten thousand terms is most of the work, and no union was ever made for the cache. Now such work counts as rent toward one.

The last two rows stay far from the floor. Each id that the segment has costs a seek of about 1.3 µs. A shard that is one of hundreds has few of a list's ids, and the filter spares it the rest.

## Checked reads

**We expected to make `CheckedInput` cheaper, and ended by reading less.** Its share of the samples fell from 39% to 4% for completion, from 15% to 4% for `bool_prefix`, and from 12% to 2.5% for ids.

What is left is close to an unprotected mapping. These are the best of 15 loops over 4 MB, in ns.

| Read | Lucene's mapping | Resident | Checked block by block |
|---|---|---|---|
| A variable-length int | 4.7 | 6.2 | 5.2 |
| One of a group of ints | 1.7 | 3.2 | 2.8 |
| A seek and 40 bytes | 21 | 30 | 94 |
| 64 ints | 9.6 | 12.9 | 49 |

So with no protection at all these searches would gain 1 to 2%. [Decoding a variable-length int from one read](patches/checked-vint-in-one-read.patch) took 5.6 ns resident and 6.1 otherwise, which is no gain: each position then waits for the last read. The class is unchanged.
