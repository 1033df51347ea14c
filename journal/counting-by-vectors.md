# Counting facets by vectors

Searches with facets were 54% of the search box's time on 31M listings. Adding their matches to buckets was 17% of the process, or about 25 ns a match. Figures are from the rig of [kept answers](kept-answers.md#method), on a busy virtual Zen 5 machine.

## The roofline

A match needs its row of 16 bytes. Here a scattered read costs 10 to 17 ns if many are under way, and rows that lie close together cost about 4 ns. Six to ten steps on counts should add 2 to 3 ns. So the floor is about 10 ns for the mix.

But the steps took longer than the reads. Most matches have one of a few conditions and colours, no brand, or the category of their neighbour. So most steps waited for the last step on the same count.

## What changed

| Field | Now |
|---|---|
| Up to 63 terms, as colours and conditions have | A row's slots become the bits of one word. The words are summed by the places of their bits, in bytes. No count is stepped on |
| More terms | One instruction drops the empty slots of 16 rows. Sixteen equal ids, as a shard's own order gives, take one step |
| A number in the row | The same instruction drops the missing and the amended |

| % of the process, one profile each | Before | After |
|---|---|---|
| Reading rows | 5.1 | 5.5 |
| Steps on counts | 5.2 | 2.3 |
| Prices | 1.6 | 0.7 |
| All that is done with a batch | 14.1 | 10.7 |

Both profiles have kept answers. Processors without the instruction keep the old loops for fields of many terms. We timed none of those.

## Reading rows

Each batch drew one of five loops by lot, and was timed. Each figure is of about 60M rows of heavy searches.

| ns a row | Under 8 documents apart | Further |
|---|---|---|
| Both words in one loop, as before | 4.8 | 14.5 |
| The same with no check of bounds | 4.7 | 14.1 |
| Touching 256 rows first | 5.6 | 11.9 |
| Touching the whole batch first | 4.9 | 11.1 |
| **A loop for each word** | **4.3** | **10.2** |

We had expected the checks to matter, and they do not. What does is how little depends on each read. [Touching first had failed](facet-rows.md#wrong-guesses) on another processor, so this may not hold everywhere.

Two smaller changes were not timed apart. Six ids are read before their six steps. And a thread uses its arrays of counts again, which had been 27% of all bytes allocated.

## What stands in the way

Counting now takes about 15 ns a match, half of it in reading rows. A narrower row would help only where matches lie close together, and the usual facets need 67 bits.
Finding the matches costs a faceted search as much as counting them.
