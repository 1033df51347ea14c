# The layout of a segment in format 4

A search-box search on a shard of 31M listings cost about 20 ms, against a target of 2. Profiles put 40% of it in scattered reads through checked blocks, and
a kernel in category order was a third cheaper. Nested offers and vectors need the same segments. This entry settles the order of documents, how bytes are checked, and what a primary ships.

Figures are from `bench/search-box-rig`: CPU ms for a search that never repeats, with the search code of 0.3.0 unless a row names another. The machine had a load average of 30 to 45 on 32 cores, and one
build's time moved by a fifth between runs. So we compare only runs made at the same time, and later put each pair on the *same* cores. Totals, facets and scores had the same checksum in every pair.

## One sort and a parent field for every index

Lucene refuses blocks of nested documents in a sorted index that has no parent field, adds none to an existing index, and lets no index change its sort.

| Option | Verdict |
|---|---|
| A version on each index, with the parent field and the user's sort only on new ones | Not built. Old and restored indices could never get a nested field, and a primary would need its definition before it opens its writer |
| No sort in Lucene, and reordering in `OneMerge.reorder` | Not built. It sorts each term's postings and holds whole columns in the heap, where sorted inputs are only interleaved |
| **One constant sort, by a hidden key and then the routing hash, and old segments read as if they had both** | Kept |

An old segment has no keys and no nested documents, so it *is* sorted by (key, hash), and every document in it is a parent. `EarlierSegments` says so when the segment is read, and a merge writes it down.
The flag `corrected` stays, since nothing here needs to know an index's age.

**Why a hidden key, and not the user's fields.** Lucene trusts a segment's sort: it ends a sorted search early, and finds ranges by bisection. A change in place would make that false for a price.
Worse, a merge would interleave by the amended values, and one dear listing would hold back the rest of its segment. The other way out was to index such changes whole, which loses 100,000 a second.
The key is fixed when a document is indexed whole, so the sort that Lucene sees is always true, and names nothing that a search can ask for. The price is that a sort by the index's own order is no faster for being a prefix of it.

## The order

4M listings, routed by seller, in 3,000 categories.

| Run | By seller | By category, then seller | Change |
|---|---|---|---|
| Three rounds side by side, with checked blocks | 3.87; 3.51; 3.37 | 2.37; 2.16; 2.45 | −39%; −39%; −27% |
| The same, with resident memory | 4.08; 3.35; 3.12 | 2.28; 2.09; 2.24 | −44%; −38%; −28% |
| The first 1,000 searches of a process, with resident memory | 10.2; 9.5; 9.9 | 8.5; 8.2; 8.6 | −17%; −14%; −13% |
| Routed to one seller, on one core | 1.39; 1.45; 1.76 | 1.69; 1.72; 1.72 | +21%; +19%; −2% |
| Routed, on two cores, where the last two ran alone | 1.01; 0.83; 0.90 | 1.11; 1.19; 1.47 | +10%; +44%; +63% |
| **With the later search code of `06367180`**, on the same two cores | 1.72; 1.53; 1.78 | 1.62; 1.63; 1.70 | −6%; +7%; −4% |
| Loading: CPU s, once | 572 | 586 | +2% |

The last row matters most. That code lists matches from postings in memory and counts them from rows, which removes most of the scattered reads that the order had saved. A shard of 31M in category order was not measured.

**An order by default.** [A patch](patches/learned-order.patch) lets a primary learn one. On its first merged segment of 50,000 documents it tries each keyword as the order, counts the bits that the gaps in a sample of words' postings would then take,
and gives later documents the best keyword as their key. It took under 0.1 s a keyword, and chose `category` (0.81 to 0.83 of the bits) over `department` (0.85). Our first threshold of 0.8 missed that, so its 0.9 is fitted to this catalog.
On 1M listings, against a shard that 0.3.0 wrote, searches took 2.58, 2.49 and 2.27 ms for 2.85, 2.71 and 2.50, with the search code of `c6398f99`. So an index with no setting could have the setting's gain.
We left it out. That gain is now small at 4M, routed searches would lose a fifth, and unrouted loads would interleave their merges where today they append. Try it again if the order proves its worth at 31M.

## Checking bytes once

| Option | Verdict |
|---|---|
| Trust a mapped block after its first check | No. The page can be dropped and read again from a bad disk |
| Check the mapping, and lock it in memory | No. Processes may lock 8 MB by default, and a write to the file still changes the page |
| Copy whole parts when a segment opens | No. The searched parts are 130 bytes a short listing and 450 a standard one, much of it ids and columns that no search reads. Nodes that only write would pay too |
| Checked pages in the heap | Not built. The collector would make dropping them trivial, but they would compete with columns for a quarter of the machine |
| **Cells of 2 MB outside the heap, copied by lot** | Kept |

**By lot.** A checked read has one chance in 8,192 to have its cell copied, which is the rule of rent with no counter for threads to fight over. When memory is full, cells are dropped by lot too, and the busy ones return first.
So reads of resident cells keep no record at all. Searches made 350 MB resident at 4M listings, and about 1.7 GB at 25M.

**Dropping safely.** A reader takes no lock, and a page that is given back reads as zeros. So readers go through a shared `Arena`, which is closed before any page goes. The JVM lets reads in progress finish and fails later ones, and the reader then asks again.

| Run | Checked blocks | Resident | Change |
|---|---|---|---|
| 4M, side by side on different cores | 3.87; 3.51; 3.37 | 4.08; 3.35; 3.12 | +6%; −5%; −7% |
| 4M, on one core | 3.79; 3.72; 3.67 | 3.58; 3.00; 3.44 | −6%; −19%; −6% |
| 4M in category order, on one core | 3.07; 2.70; 2.29 | 3.00; 2.61; 2.24 | −2%; −3%; −2% |
| 25M in 14 segments that 0.3.0 wrote, no updates, on the same two cores | 19.7; 23.7; 18.9 | 17.1; 21.6; 16.6 | −13%; −9%; −12% |
| The same, with other searches | 16.6; 20.2; 17.0 | 15.7; 15.7; 16.4 | −5%; −23%; −3% |
| **4M, with the search code of `06367180`**, on the same two cores | 2.02; 1.75; 1.91 | 1.72; 1.53; 1.78 | −15%; −12%; −7% |
| Routed, 4M | 1.02; 0.91; 0.88 | 1.01; 0.83; 0.90 | None |
| Share of search threads in reading an input, 4M; 25M | 34%; 48% | 20%; 39% | |

**We expected 40%, and that was wrong.** The profile charged the copy of a block for waiting on memory, and the wait stays when the copy goes. The checksum itself was 5% at 4M and 10% at 25M.
As a ceiling we wrote every part out without checksums and let Lucene map it, with no protection at all: 4.02 and 4.07 ms, beside 4.14 and 4.07 for resident memory in the form of the next paragraph.
So safety now costs about nothing, and what is left is one cache miss for each scattered value. Only reading fewer places helps with that: the order above, and bits and rows in memory.

**Lucene's vectorized postings** need a whole part as one `MemorySegment`, which can then never be dropped. [The patch](patches/lend-resident-parts.patch) lends it. The scalar routine that it replaces was 0.9% of search threads at 4M and 1.1% at 25M, so we left it out.

## What a primary ships

Nothing new. On 25M listings, a replica builds these from the segments in:

| Structure | CPU | As a part, it would add |
|---|---|---|
| Bits for all 50 terms that are in over 1/32 of a segment | 1.0 s, or 20 ms each. Lucene stores dense blocks as bits already | 6.3 bytes a listing, 1.9% of every merge |
| One field's norms, as bytes | 0.2 to 0.3 s | Nothing, unless some listings lack the field |
| One keyword's column | 0.35 to 0.5 s | 1 to 2 bytes a listing |

That is 40 ns a listing for the costliest, where loading one takes 143 µs. Only a replica knows which of them its searches use, which fields are faceted together, and its own ids for terms, as [the last try](shipped-columns.md) found.
What was missing was the moment. Now a search that uses such a structure leaves a recipe (`LiveSegment.keepReady`), and the shard follows its recipes when it warms a merged segment, ahead of the checkpoint.
A new copy has seen no search, and still builds at first use.

## The standard traffic

| | Before | After |
|---|---|---|
| `bench/thin --listings 600000 --never-repeat`, without and with resident memory on one core: ms | 1.70; 1.63; 1.76 | 1.68; 1.58; 1.75 |
| `bench/update-cost thick --items 120000` against 0.3.0, over 2,000 and 3,000 refreshes: bytes an update | 3,251; 3,098 | 3,310; 3,139 |
| The same on 150,000 listings, over 2,000 | 3,616 | 3,614 |
| In those three runs: bytes in segments under 1 MB | 1,250; 1,255; 1,254 | 1,256; 1,255; 1,259 |
| The same: CPU µs | 385; 353; 345 | 396; 356; 364 |
| Two nodes and 60,000 listings, beside 0.3.0 on the same three cores, twice: freshness p99, ms | 1,025; 1,116 | 1,085; 1,113 |
| The same: seconds to load; cores that the nodes used | 72; 94 and 0.59; 0.73 | 71; 86 and 0.63; 0.74 |

The parent field is a constant, and adds about 4 bytes an update to small segments. The 1 to 2% more bytes on the first shard are about 7 MB in merges of 1 to 100 MB, whatever the length of the run, and the other shard has none. So we take them for one merge of another shape.
Both builds pass 3 KB on shards so small, in runs so short. An update took 1 to 6% more CPU.

## What Lucene's own suites found

Eight of its `Base*FormatTestCase` suites take 25 s. Most of their first hundred failures were one cause, a missing file reported by the other of Lucene's two exceptions. The rest:
checked inputs shared a position over a file that is not mapped, a part's header was not tested before it was sealed, a missing file passed for a damaged one, a second close closed again, and a description could go unwritten. A node's own folders reach none of them.

## Left for others

**Nested.** A block sorts by its last document, so the key and the routing hash belong on the parent alone. Children make the parents' norms and doc values sparse, and Lucene then reads them through a second structure, which is one more cache miss each.

**Vectors.** Lucene's parts for them are sealed and become resident like any other, and `readFloats` copies in bulk. In 10.6 its newest quantized format reads by copying anyway. Only the scorers of raw vectors and of the older quantized format want a mapping, which the patch above gives.
Raw vectors are read at random for rescoring and would fill resident memory with cells that are seldom read twice. They should have a checksum each, as stored fields do (`OneFileFormat.checksItself`).

**Not measured.** A node whose resident memory is full, or whose files exceed its page cache. There a cell takes 2 MB for what may be a few busy pages.
