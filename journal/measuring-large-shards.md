# Measuring large shards

Loading 4M listings with 0.1.0 takes 15 minutes, and 15M short ones 25. So `bench/large-shard` loads once, and each turn runs on a clone whose large files are hard links.
A later commit can open an earlier one's clone, so both search the very same segments. [docs/performance.md](../docs/performance.md) has the results.

## What misled us

- **The same seed sends the same searches.** Our first trials each started the generator with seed 1, so the second trial repeated the first exactly. With kept counts
  and finalists, CPU a search fell from 8.1 ms to 4.3 and 3.4, and we nearly took that for the compiler warming up. Each trial now has its own seed, and the figure is 5.
- That also spoiled our one trial with memory for an eighth of the 4M shard's files. The routed p99 was 381 ms while the limit took effect and 11 ms after, but its searches had all been seen before.
  A second try set the limit straight after the start, and the kernel refused it. So that target is not shown.
- **A kept shard has merges left to do.** The first minute after a start uploads tens of megabytes a second, and the replica's CPU includes downloading them.

## Why 4M gains less than 31M

The search's own CPU fell 6.5 times on 31M listings with no repeats, and a whole replica's fell 7.6 times on 15M. On 4M it fell only 2.2 to 2.6 times, where we wanted 3 to 5.
A replica takes about 5 ms a search at 4M and at 15M alike, so most of that does not depend on the shard. At 275 whole-catalog and 137 routed searches a second the 15M replica used 1.2 cores, against
0.65 for 133 whole-catalog ones alone.

One profile of the 4M replica, on repeated searches, was flat:

| Share of samples in Java | |
|---|---|
| Best hits, of which a third is finding terms in each segment | 24% |
| Counting to 10,000 for the total | 20% |
| Facets | 12% |
| Fetching | 6% |
| HTTP and gathering | 15% |

The optimizing compiler took another seventh of the process. So the next gains are in what every search pays: the number of segments, a total that is counted anew each time,
and the replica's work for each refresh. We did not isolate those.
