# Finding and ranking matches, when memory is the limit

With its caches [outside the heap](off-heap.md), a search of 31M listings spent a quarter of its CPU listing matches and a sixth ranking them. No method had over 5%. This entry has what we tried, on the same rig and machine.

## What the work is

Counters in 50,000 warm searches, before answers were kept. A search took 1.29 ms of its thread with them.

| A search | Mean | In the dearest twentieth |
|---|---|---|
| Share of all CPU | | 41% |
| Leading postings, read beside their notes | 113,000 | 850,000 |
| Documents looked up in bits; in lists | 21,800; 21,700 | 210,000; 286,000 |
| Postings for which a note was made | 11,100 | 110,000 |
| **Postings whose note was thrown out for another** | **6,500** | 33,500 |
| Documents ranked; looked up to score a word | 3,000; 9,800 | 16,400; 160,000 |

The cheapest fifth of the searches took 0.21 ms and 3% of the CPU. So the cost is in bulk, and not in what every search pays.

## The roofline

Here a read that waits for the last takes 300 ns, and independent ones 16 ns each. A leading posting is 2 bytes and half a byte of notes, which at 5 to 10 GB/s is 0.03 to 0.06 ms a search. A look-up costs a line if its document is far from the last, and about 1 ns if not.
A third are far, which is 0.2 ms for 53,000 look-ups, less what the processor's last cache holds. So the floor of this design is 0.2 to 0.3 ms, where we began at 0.6. These are estimates.

## How the loops were timed

Runs of the whole rig differ by more than any one change gains. So in a copy of the classes each call drew one of its variants by lot and timed itself, amid the real searches. A row then has 70,000 to 1,600,000 calls for each variant.

| ns a document | Before | After | What changed |
|---|---|---|---|
| Bits, with documents under 8 apart; under 64 | 2.2; 2.3 | **0.7; 1.2** | Two vectors hold the bits of 16 documents. Their marks make a mask, and one instruction closes up the list |
| Bits, under 512 apart; further | 3.5; 12.7 | **3.2; 8.0** | The lines are read first, in a loop that does nothing else. Without that, the new loop took 6.3 and 11.8 |
| A list, over all calls | 9.7 | **4.1** | It goes through the list's own postings in the range, if those are fewer. "Before" always went through the documents, where the old code spared the very shortest lists |
| A list with half to twice as many postings; up to eight times | 6.8; 12.3 | **4.2; 6.8** | Then 16 documents bisect 32 in registers |
| Uniting two lists | 4.0 | **2.5** | A step for each document of the shorter, which copies a vector of the longer |
| Listing a posting of the field that the shard is ordered by | 0.52 | **0.17** | A list of consecutive documents is not read. "Before" is of the other lists |
| A range in a column, scattered; close together | 22.5; 8.6 | 18.9; 9.3 | The reads have a loop of their own. The second is a loss |
| Reading an impact | 6.6 | 5.9 | Likewise |

Two things explain most of it. **`out[kept] = doc; kept += passes` has no branch, and still took eight cycles from the first cache.** The next read seems to wait until that store's place is known, as it would if the host forbade guessing it.
And **misses overlap only while little waits for them**, since waiting work fills the processor's queues.

## Notes

A term had 24 slots, for notes and for questions that had none yet. A new question could take a note's slot, so a category with many countries and colours made three notes in five only to replace another. Questions now have slots of their own, and a term keeps up to 128 notes.
That was not timed by itself, and **its gain is not shown**. Making notes was 5.8% of the process before. Afterwards it was 4.6 and 5.8% of a cheaper search, but earlier in a run, when most are made for the first time.

## Fuzzy words

We had planned to keep each fuzzy word's united postings. The counters showed why those searches were dear: each of 50 spellings made a pass over every candidate, to sift them and again to score them. A rare spelling now looks for its own few postings among the candidates,
and the spellings add their marks to one mask. That takes no cache, and serves a typing error that never comes again. Fuzzy searches went from 8.8% of the searches' time to 6.4% of the process, with kept answers in the second figure.
A quarter of what is left is finding the spellings. So a union could save 3% at most, and only for words that repeat. It was not built.

## What gained nothing

| Idea | ns, without and with |
|---|---|
| Reading a list's lines before decoding them | 0.59; 0.56 a posting |
| The same for notes; grades; impacts | 0.23 and 0.22; 0.11 and 0.11; 0.23 and 0.24 |
| Reading where each document should be, by interpolation, before searching a long list | 42; 47 a document |
| Searching a long list with no branch, in place of from the last find | 42; 61 |
| Merging with a list of 16 to 32 times as many postings | 21; 25 |

The processor already fetches ahead in a run of lines. We had expected a run of 5 KB to be too short for that.

## Reordering by bisection

Lucene's `BPIndexReorderer` ordered a segment of 2.76M listings by their words, category and brand. It took 80 µs of CPU a listing, which is half of what loading one does, and each merge would pay that again. [The rig](patches/bisection-rig.patch) then
counted the cache lines that 8,000 searches touch, with their words, category and country.

| Lines a document | Text: rows | A column | The lead's bits | Browsing: rows | A column | The lead's bits |
|---|---|---|---|---|---|---|
| At random | 0.98 | 0.84 | 0.276 | 0.99 | 0.90 | 0.230 |
| **As loaded, by category** | 0.79 | 0.50 | 0.098 | 0.31 | 0.062 | 0.002 |
| Bisection | 0.80 | 0.48 | 0.091 | 0.38 | 0.073 | 0.002 |
| By category, and then bisection | 0.80 | 0.48 | 0.091 | 0.38 | 0.072 | 0.002 |
| By category, and then brand | 0.81 | 0.52 | 0.097 | 0.36 | 0.070 | 0.002 |

Bisection finds the categories, and little more. It saves text 5 to 7% of its lines in columns and bits, and none in rows. Browsing loses a fifth, probably because a seller's listings, which ship to the same countries, no longer lie together. **It was not built.**
These listings draw their words independently within a category, so real titles may cluster better. We counted lines, and did not time searches.

## What stands in the way

Listing is now 17% of a real node's CPU and ranking 11%. Most of that is look-ups of documents that are far apart: 42 ns in a long list, 19 in a column, 8 in bits, and 70 where a call has only a few. Notes end them for a pair of a term and a filter that comes again,
but the traffic's tail is long.
