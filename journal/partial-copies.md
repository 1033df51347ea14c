# Serving before the sources have arrived

## The problem

A new node fetched every byte, and then warmed up. At 490 MB/s, a full node's 533 GB take 18 minutes, and a sale does not wait that long. With every disk lost, writes waited as long.

Searches read little of that. In a shard of 2M standard listings, sources were 53% of the bytes and positions 24%. The other 23% are what matching, sorting and counting need. So the limit is the time for those: **about four minutes at full size**, and two only on a link of 1 GB/s.

## Where the hits come from

| Option | Verdict |
|---|---|
| A cache of large blocks, filled on demand | Not built. In 10 s the standard traffic touched 74% of the blocks of 1 MB |
| Read each hit from the store | Built, as the last resort. A page of ten hits is ten requests and took 0.13 to 0.7 s. A node's share of the cap is 10 a second, and it answers 800 shard searches |
| Send a partial copy only the searches that fetch later | Not built. Every gatherer would have to know which copies are partial, and a routed search could never go there |
| **The partial copy asks a whole one to render its hits** | Kept. Doc ids are the same in every copy of a checkpoint, so it is the fetch that a gatherer sends already. No gatherer changed, and no file travels |

The lender must be at that very checkpoint, and copies apply one a few milliseconds apart. So a lender keeps each checkpoint that it was asked at for 3 s, and the borrower asks once more after 30 ms. Of 13,037 pages under 20 updates a second, none failed.

## Reading a file with holes

- **Nothing new is trusted.** A restart already serves a segment unread, since its end shows which file it is and each read checks its own block. A partial copy does the same.
- A hole would fail its block's checksum, but for one block in 2³², and would look like damage. So an input asks first whether its bytes are here. A slice that is complete when it is made is the plain mapping, so postings and doc values pay nothing, then or later.
- Opening the segment again once it is whole would have spared that input, and lost all that warming had built.
- Search threads never wait for the store, or a few searches of one shard would hold up all of the node's. Other threads do, which is all that a primary needed.

## What the planner sees

Our first plan was to report a partial copy as serving, with a flag. Every rule about moves, hand-overs, health and rolling restarts would then have had to know the flag. It reports itself as loading instead, and only the rule that sends it searches reads the flag. So a controller of an earlier release is safe with it too.

## Figures

One shard of 800,000 standard listings, 1.45 GB, on two nodes. They shared three cores of a busy machine with the store, the generator and the new node. **Each figure is one run.** The link was held to 12 MB/s, so that the download outlasts the warm-up, as it does at full size.

| Under 60 searches and 20 updates a second | Before | Now |
|---|---|---|
| A search-only node's first answer | 132 s, after 1,467 MB | **51 s, after 504 MB** |
| It is ready, and takes its share | 132 s | **72 s, after 756 MB**. In an earlier run, with a longer warm-up, 91 s |
| It is whole | 132 s | 131 s |
| Requests to the store by then | 289 | 288 |
| Its share of the search work while partial | | A quarter |
| Searches unanswered | 0 | 0 |

That is 34% of the bytes and not 23%, since 13% of this shard is in segments of under 64 MiB, which come whole.

With both disks wiped, the first write and the first search succeeded after 60 s and about 500 MB a node. The cluster was green after 141 s.

**With no limit on the link it gains nothing.** The download then took 4 to 6 s, and the node was ready after 69 s against 62. Of that, 45 to 47 s were the warm-up on those starved cores, and the rest mostly the start. The aim of being ready in 15 s is missed here, and was not timed on quiet cores. Only a shorter warm-up can meet it.

## What it costs

- The lenders still do the fetching, also for the searches that the new node replays to warm up.
- A phrase goes to another copy until the positions are here, which is at about half of the bytes.
- A partial primary reads the store once for each document that it replaces, and those reads come after the download's in the budget. So its writes are slow, and hold a write thread meanwhile. We did not time them.
- A small shard on a fast link waits for two rounds of stripes and not one.

## Not done

- Nodes added during a sale, by the documented signal, on real load.
- Choosing the stages by what searches really read. A catalog whose searches are mostly phrases would want its positions first.
