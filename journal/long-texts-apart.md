# Storing long texts apart

## The problem

A saturated routed search should take 0.6 of 0.3.0's CPU. We profiled one node with 300,000 standard listings in one shard, under 16 connections that never repeated a search.
Fetching ten hits was 27% of the process and 44% of what it allocated. Each hit unpacked 2 KB, copied that and scanned it, to show 200 bytes. The description is four fifths of a listing, and no page of hits shows it.

## Options

| Option | Verdict |
|---|---|
| Keep filtered sources in a cache | Not built. It would remove nearly all fetching on a test's shard, and little on 31M listings |
| Stop unpacking after the last wanted member | Not built. zstd decodes a block's literals whole, and the client decides the order of members |
| Store the short members again, plain | Not built. That adds about half to stored fields |
| Store any long value apart | Not built. The notes that restore vectors count a source's arrays, and amendments edit inside lists |
| **Store long top-level texts apart** | Kept. It needs no setting or memory, and holds at any size |

What is left of a source, its *outline*, is still JSON, with those texts empty. So amendments, vectors and filters work on it unchanged. A reader says which names it wants, and the texts are read only if one is among them.
Highlights, `fields` and nested hits still read everything. A source that an earlier release packed is split when a merge next packs it under another dictionary.

Two smaller changes came with it. A value is no longer copied on its way to Sluice's own readers. And a thread gets back the zstd context that it had, with its dictionary loaded, where a queue had passed them from core to core.

## What it gains and costs

50,000 standard sources in memory, in one thread of a busy machine, in turns:

| For one source | Whole | Split |
|---|---|---|
| Reading two short members, µs | 8.3, 10.3, 10.4 | 3.1, 3.5, 3.2 |
| Reading all of it, µs | 7.8, 8.1, 9.1 | 9.6, 10.0, 9.3 |
| Storing it, µs | 26, 33, 36 | 26, 40, 42 |
| Bytes | 829 | 854 |

Indexing a standard listing takes over 400 µs, so a load pays about 1%. The 25 bytes are 1.6% of an index. We did not run `bench/update-cost` again.

Real nodes then ran side by side on a quiet machine, each with its client on four cores of its own. These are the last three of seven rounds of 80,000 searches, so each row is **one process**.

| Build | CPU µs a search, saturated | Share of 0.3.0's |
|---|---|---|
| 0.3.0, twice | 490, 464, 450 and 475, 457, 391 | 1 |
| Everything else in this entry, with sources whole | 442, 404, 416 | 0.93 |
| **With long texts apart** | 373, 342, 320 | **0.76** |

So splitting gains 18% by itself. At 400 searches a second it took a fifth off the search threads. **The target of 0.6 is missed.** A search box's short listings have no long text, and gain nothing from it.

## Smaller changes

None was timed by itself, since equal nodes differed by more. These are their shares of the first profile, and so the most that each can gain.

| Change | % |
|---|---|
| Aggregations are parsed without streams, and a few options are noted in a list | 1.2 |
| One walk tells whether a body can have lookups or stored scripts | 1.1 |
| A search claims memory 32 KB at a time, and not for each hit | 0.6 |
| Lucene no longer makes slices for each shard | 0.5 |

## What did not help

In the same run, each beside the build that took 345 µs:

| Tried | Saturated, µs | At 400 a second |
|---|---|---|
| The JDK's full inlining | 347, 315, 317 | A quarter more CPU, all of it the compiler's |
| One network thread in place of three | 358, 348, 330 | No change |
| Two carriers for virtual threads in place of 20 | 378, 383, 348 | No change in the carriers' CPU |
| Wider type profiles | 369, 355, 329 | No change |

## What is left

| % of the process, afterwards | |
|---|---|
| Matching, ranking and facets | 28 |
| Fetching, of which zstd is 2 | 13 |
| Compiling the query | 12 |
| Writing to the socket, waking the network thread and epoll | 11 |
| Choosing a copy, gathering and rendering | 10 |
| The rest of HTTP | 8 |
| Parsing the body | 5 |

Another fifth would take most of parsing and compiling. That needs a compiled form for each *shape* of search, with words and numbers left open.
