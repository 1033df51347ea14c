# Parsing only the query

## The problem

A saturated routed search should take 0.6 of 0.3.0's CPU, and [took 0.76](long-texts-apart.md). Its profile is flat: no method of ours has 1.5% by itself.
Parsing the body was 5%, and about half of a body is the same in every search of an application.

## Frames

A body's *frame* is its text with an empty query. Jackson reads up to the end of the query, and the frame is then looked up among the kept bodies. So facets, sorts and fields are parsed and checked once.
A hybrid query, a lookup, a stored script, a body over 16 KB and any error go back to parsing the whole text, so messages still give the client's own columns. `SearchBodiesTest` compares both ways on 10,000 bodies, and found that our first version gave the frame's columns.

No change was timed by itself, since rounds of one build differ by more. These are their shares of the earlier profile, and so the most that each can gain.

| Change | % |
|---|---|
| Frames, with the facets' text that each search used to print again | 3.6 |
| A date in milliseconds skips the calendar parser and a regular expression. The benchmark adds such a bound to keep searches from repeating, so other traffic gains less | 1.5 |
| The cache of terms hears of one use in eight of a common term | 1.5 |
| A source filter finds names by their first letters | 0.8 |

## What they gain together

One node had 300,000 standard listings in five segments, under 16 connections that never repeated a search. It shared four cores of a busy machine with its client.
Two builds took turns at rounds of 40,000 searches, **one process each**. These are the last five of nine rounds, and the new build has that day's other work too.

| Beside | This build, CPU µs | The other | Share |
|---|---|---|---|
| 0.3.0 | 220, 213, 226, 251, 249 | 368, 358, 349, 376, 374 | 0.59 to 0.67, and **0.64** in all |
| `c3482065`, some minutes later | 330, 317, 282, 299, 328 | 368, 275, 316, 352, 364 | 0.85 to 1.15, and 0.93 in all |

**The target is still missed.** The 0.76 came from another kind of processor, so the second row is the better guide to what changed.

All 360,000 answers had the same checksums as those of `c3482065`, which read a copy of the same files. Three in ten differed from 0.3.0's, which had loaded its own. That is the order of ties, which differs from one load to the next.

We checked it on new loads, since those files were gone. Two nodes of 0.3.0 and one of 0.4.0 each loaded the same 30,000 listings, merged them, and answered the same 1,500 searches by text, by price and with facets. Against the first node, 317 answers of the other 0.3.0 differed, and 332 of 0.4.0. Totals, facets and each rank's score or price were equal in all, and every other hit had that score or price on the first node too.

## Left out

| Option | Why |
|---|---|
| Wake the network thread once for several answers | Not built. Waking and polling are 5 to 8% of the profile, but a single network thread, which seldom sleeps, [had gained nothing](long-texts-apart.md#what-did-not-help) |
| Keep compiled filter clauses | Not built. Apart from dates they are about 1.5%, and each would have to be hashed |
| Touch all of a page's sources first, to overlap their cache misses | Not built. It could gain 2%, and would undo the overlap of reads from the disk |

What is left is mostly matching and ranking, fetching, the socket and Lucene's query objects.
