# What a call costs outside its matching

## The problem

[On 300 machines](where-the-time-goes.md#what-stands-in-the-way) half of a replica's CPU passed calls, at 0.82 ms each on tiny shards. On a real shard a request costs 0.3 to 0.5 ms before any matching.

The rig is four nodes with TLS and five shards of 2,000 listings each, under the search box's traffic. Every search calls all four, so nearly all of it is this envelope. They shared four cores of a busy machine with their generator.
**The same build drifted from 1.0 to 1.5 ms a node**, so only builds that ran at the same time can be compared. `bench/calls` does that.

| % of a node, before, without its compilers | |
|---|---|
| The kernel: sockets, sleeping and waking. The profiler inflates this | 19 |
| Compiling the query, once for the node's shards | 8 |
| Turning it into each shard's conditions | 4 |
| Matching, ranking and counting | 11 |
| Parsing the body | 3 |
| TLS | 5 |
| Fetching, without its messages | 5 |
| The rest: HTTP, Netty, futures, choosing copies, views, accounts and replication | 45 |

No method of ours has 1% by itself. Calls through interfaces take 6%, which suggests that the time goes to cache misses, [as before](search-path.md#the-floor-and-why-we-stay-far-above-it).

## The floor

| For one call | Floor | Before | Now |
|---|---|---|---|
| Threads that are woken | 2: each end, once | 4 or 5: the link's loop, the called loop, a search thread, that loop again, and the link's | 3 |
| System calls, by reading the code | 6: each end sends, waits and reads | 15 to 17, with three that read a thread's CPU clock | 12 |
| Calls for a page of 48 from 12 nodes | 12 | 24 | 12, or 13 if one node has the page |

A wake-up with its system calls took some 35 µs here, and a send 27. So the floor is about 0.13 ms on this machine, and we are still several times that.

## A thread sends its own frames

`Outbox` lets the thread that has a small frame encrypt it and write it to the socket. Frames that come meanwhile leave together in its next write. An event loop first finishes its round, so calls that are ready together still travel together, and nothing waits for company.
The connection's loop takes over for large frames and full sockets. A search's calls also set no timers now, each of which had woken a loop.

Two old and two new nodes took the same 400 searches a second. This is one sample of 5 s, once they were warm.

| For each search | Old | New |
|---|---|---|
| Network threads, µs | 503; 504 | 429; 389 |
| Search threads, which now send, µs | 464; 482 | 555; 507 |
| Switches of those threads | 6.1; 6.3 | 4.5; 4.4 |

That is 8% less on one node and none on the other, which had most of the updates. While the compilers still filled the cores, it gained nothing: a thread that wakes on a busy core costs little. **We had expected twice that gain.**

| Option | Why not |
|---|---|
| Write to Netty's own descriptor | The loop may close it, and another socket take its number. So the writer has a duplicate, and a node two descriptors for each search connection |
| Let any thread borrow a sleeping loop | It would spare the wake-up for HTTP answers too. But a search thread that lost its core meanwhile would hold up all of that loop's connections |
| A connection from each loop to each peer | 31 times the connections on a full node |
| Search on the thread that read the call | The floor's last wake-up. All threads would have to wait on one epoll of our own, in place of Netty, or a slow search would stall its neighbours |
| Hold calls until others join them | Among 300 nodes a pair has about 12 calls a second. They would wait 80 ms |

None of those was built.

## One round for most pages

By the profile, a call that fetches costs its two nodes some 300 µs, and a hit 4. This change was not timed by itself. A node brought its best three hits only for pages no longer than the number of calls, and a shop's pages have 24 to 60.
Now it brings twice its even share and one more. That stops where all nodes would read over three pages, since sources may be on the disk, so 75 nodes still take two rounds. So do highlights and other hits that are costly to show.

The price is up to three times the sources read and sent. It needs feature level 3, as does naming an index once for all of a call's shards.

## Relays

A relay now adds up its nodes' facets, and leaves no term out. With 75 groups of generated listings and four facets, the nine relays' answers fell **from 87 KB to 29**. Those are most of the bytes that cross zones, and the gatherer reads a third as many.
The relays decode and encode once more, and we did not time that. Aggregations under `terms`, sketches and suggestions go on as they were.

Our first version skipped any request that named `show_term_doc_count_error`, also as false, which some clients always send. Every test passed, and only counting the bytes showed it.

## Fewer network threads

A thread that sleeps less should find its code in the cache. A lone node with 2M listings took 3,000 searches a second on nine quiet cores, beside another with fewer loops.

| Loops | Their CPU, µs a search | The node's, ms |
|---|---|---|
| **8** | 198; 190; 177 | 0.78; 0.73; 0.71 |
| 2 | 168; 166; 163 | 0.72; 0.71; 0.68 |

Two gain 3 to 8%. But loops are a quarter of this node's work and over two fifths of a tiny shard's, so two of nine would cap its peak. We left the number alone. Moving connections among loops by their load could have both.

## Together

**The whole process shows no clear gain.** `bench/calls --nodes 3 --rates '400 40' --duration 10s` ran this build beside 0.5.0, with one process for each node through three rounds. Everything shared four cores of a machine that also ran the test suite, so the higher rate filled them. No checked answer was wrong.

| CPU ms a search, for each node | This build | 0.5.0 |
|---|---|---|
| With the cores full, at 270 to 340 a second | 1.51; 1.23; 1.18 | 1.54; 1.19; 1.23 |
| At 40 a second, idling included | 3.26; 2.83; 3.63 | 3.27; 2.85; 3.07 |

One sample of their threads during the warm-up had 1,040 to 1,055 µs in the network and search threads, against 1,089 to 1,141, and 3.7 switches against 4.9.
Four nodes of `c36a8e1b` beside `36ee33b8`, overloaded and still compiling, took 1.04, 0.98 and 0.93 times the CPU, and 0.99, 0.90 and 0.95 at the low rate.

Three nodes on full cores are the worst case for these changes: wake-ups are cheap there, there are no relays, and longer pages still take two rounds. But that is an excuse until more nodes on cores of their own have been timed. Our one run on a quiet machine outlasted its limit, and its figures were lost.

## What stands in the way

- What is left is hundreds of small steps, each run once with cold caches. By the profile, keeping compiled clauses would gain 1.5%, and sending a compiled query in place of JSON 5%. Neither was built.
- We did nothing for young pauses, which took 8 to 100 ms in both builds on those full cores. Three fifths of a call's garbage is the engine's. We did not try other sizes or collectors.
- A lone node makes no calls, and gains only from a sampled search's shape being found later, which was 0.6% of a node.
