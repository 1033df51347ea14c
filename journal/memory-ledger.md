# One ledger for the heap

## The problem

[The memory budget](memory-budget.md) gave requests, caches, primaries and the log fixed shares that came to 87% of the heap. Later fixes each added a
limit of their own: half for open segments, a quarter for the catalog, a third for the mappings that searches use. Together that is 195%. A copy's deletes and
amendments were in none. Meanwhile columns had 8% of a heap that was otherwise idle.

The sum was found by reading, so we first tried to reach it, on release 0.3.0 with one node of 512 MB. Every step is within the documented limits.

| Part | What the client does |
|---|---|
| Catalog | Creates indices with 1.9 MB of `_meta` until it gets a 429 |
| Segments | Writes documents of 950 fields to 300 shards, most of which get a 429 |
| Mappings | Searches 200 indices of 950 fields, and eight with 9,000 synonym rules |
| Requests | Sixteen clients send searches and multi-gets for megabytes, and lists of 60,000 ids |
| Load | Four clients send bulks of distinct words, with no refresh |

| Run | 0.3.0 | With the ledger |
|---|---|---|
| All five, three times | `OutOfMemoryError` each time, within about 15 s of the crowd's start | The node lives each time. Most requests get a 429, and a fifth are answered |
| Without the catalog, the segments or the requests, once each | Lives | |
| Without the mappings and the lists of ids, once | Lives, with 302 MB still reachable | |

That last row was our first try, and we had expected it to end the node. Requests are counted at more than they keep, and answers that wait for a slow reader are outside
the heap. In the runs that lived, on either side, a request or more passed the client's 20 s, on three cores shared with other work.

## Options

| Option | Verdict |
|---|---|
| Shrink the limits until they add up | Not built. Each would be halved, so catalogs and shards that open today would not, and every new use would need a share |
| A total at the root, changed by each claim | Not built. Every claim of every account would write one more shared word |
| Accounts borrow from the root in blocks | Not built. It needs a second figure for each account, and a rule for giving blocks back |
| **No total: a claim reads the other accounts, which seldom change, and writes only its own** | `MemoryLedger`. It suits a dozen or two accounts, and not one for each shard |
| Caches shrink on the thread that claims | Written first, and dropped before it ran. A search claims while it holds its `Workspace`'s lock, and the columns' removal listener takes that lock under Caffeine's. That is a deadlock, and any new cache could add another |
| **Caches shrink on a thread of their own** | `CacheRoom`. A claim waits for it, 200 ms at most, only while the caches are a sixteenth of the heap too large |

## What we had to get right

- **Three lines.** Caches fill to 5/8, accounts are refused at 3/4, and segments open up to 7/8. The log's limit is set aside from the start, and replay is counted and never refused.
  The lines are judgement, tested only by the runs here.
- **Progress.** The budget's rule that arriving bodies take only 9/16 now applies to the room that is left. Applied to the fixed limit, bodies could fill a short heap and none would finish.
- **A way out.** The root refuses no account its first 1/64, so a full node still takes the request that deletes an index.
- **Limits that stay.** An account's own limit now only keeps one use from taking everything. The catalog's must stay, since one node accepts a change for all, and cannot know how full the others are.
  The small caches keep their sizes, because many small entries cost the collector more than a few large ones.
- **Who gives way.** The largest cache, down to the level of the next. So a crowd of requests takes from the columns and leaves results and plans alone. The budget's entry rejected caches that give way, for fear that a crowd would empty them.
  A full budget leaves them a quarter of the heap less the log and the index, where they had a fifth.
- **A column counts while it is packed.** One may now take 1/16 of the heap and not 1/51, and several threads can pack at once.

## What it gains and costs

On a node of 256 MB, with 200 columns of 100,000 numbers, each answer checked:

| | Columns | Requests | All accounts | Reachable heap |
|---|---|---|---|---|
| Idle. The release's limit was 20 MB | 125 MB | | 155 MB | 154 MB |
| Under 23 clients | 43 to 45 MB | 60 to 83 MB | 158 MB at most, in the samples | |
| Afterwards | 123 MB | | 156 MB | |

The last two columns agree by luck: the program's own 30 MB or so is in no account, and the log's 25 MB was set aside and empty.

CPU for one claim of 1,000 bytes, with a dozen accounts, in three alternating runs on busy cores. A small search makes some twenty.

| | One thread | Three threads that do nothing else |
|---|---|---|
| The budget alone | 28 to 33 ns | 55 to 113 ns |
| Reading the other accounts three times | 66 to 79 ns | 119 to 232 ns |
| Reading them once, as now | 34 to 54 ns | 144 to 185 ns |

## Left

- Not measured: what a heap that is 5/8 full of columns costs the collector, and a shard of 31M listings. Sizing still asks for 3 GB for each, because kept counts have the share that they had.
- Not counted: what each shard keeps whatever its data, and columns that a running search still holds after the cache has dropped them. Compiled mappings that no search uses are soft references, which the collector drops.
- A copy that would take the accounts past 7/8 now fails to open, even if requests hold part of that. They are refused from 3/4, so it takes an eighth of the heap in new segments while they last.
- The scoped meters of analysis, patterns and phrases were not folded into one object. They are bound at different places and for different spans: a request, one parse, one document, one compiled definition.
