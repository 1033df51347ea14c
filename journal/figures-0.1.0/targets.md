# Targets and results

Sluice is built for a marketplace with 40 TB in 400 shards, three replicas each, on 300 nodes: 25,000 updates/s, 80,000 searches/s, and a
blob store that allows 3,000 requests/s. It has run at that size on 2-core machines, with shards of 180 MB and **not 100 GB**. Smaller runs keep the ratios, and their shards hold 1,000 to
62,500 listings (3 to 180 MB). This page repeats the headline figures. The linked pages have the methods and every run.
Misses are in bold. The run on 12 machines is of commit `46026cf`, and those on 48 and 300 are of earlier commits.

| What | Target | [300 machines of 2 cores](scale.md) | [48 of them](scale.md) | [12 of them](scale.md) | One machine | [300 nodes, simulated](simulated-scale.md) |
|---|---|---|---|---|---|---|
| [P1 to P5](../../docs/understand/promises.md) | no violation | none | none | none | none | |
| Freshness p99, worst steady minute | 1.25 s | **1.48 s** | **1.27 s** | **1.27 s** | [1.14 to 1.15 s](steady-state.md); **up to 1.28 s** [near the highest search load](search-speed.md) | 1.13 s |
| The same with a 250 ms refresh | 0.6 s | | | | [0.41 to 0.46 s](search-speed.md#against-opensearch) with no searches; [0.39 to 0.44 s](steady-state.md#with-a-refresh-every-250-ms) with them | |
| Freshness p99, merge wave | 1.5 s | **2.49 s** | **1.84 s** | 1.43 s | [1.17 s](merge-waves.md) | 1.13 s |
| A healthy replica's lag in the wave | 3 s | **5.9 s** of freshness | **3.4 s** of freshness | 2.9 s of freshness | 0.12 s | 0.18 s |
| Searches refused in the wave | none | **39,163** | **88** | none | none | no copy refused |
| Acknowledgment p99 | 300 ms | **1,012 ms**; **3,850 ms** with a trial that was undone | **438 ms** | 281 ms | 244 to 251 ms; [**379 to 393 ms**](steady-state.md#writers-that-are-short-of-cpu) with writers short of CPU | |
| Blob requests a second | 1,500, or 5 a node | 1,460 | 4.97 a node | **5.03** a node | 4.6 a node | 4.7 a node |
| The same when idle | 150, or 0.5 a node | | | | 0.45 a node; **up to 0.62** for a minute or two of cleanup | 0.46 a node |
| Routed and whole-catalog p99 | 25 and 150 ms | **119 and 2,392 ms** | **51 and 606 ms** | 15 and 47 ms | 6.5 and 22 ms at 3,200/s; **32, 26 and 42 ms** routed at 70% of the highest load | |
| The same in a merge wave | 50 and 300 ms | **245 and 2,376 ms** | **93 and 422 ms** | 16 and 53 ms | 7 and 65 ms on five nodes; 3 and 28 ms on twelve | |
| The same with a node paused | 50 and 300 ms | **85 and 1,540 ms** | 23 and 270 ms | 17 and 56 ms | 10 and 76 ms; **160 ms** if clients send to that node; 15 to 49.5 ms routed with one killed, and **89 ms** straight after an overload | |
| Whole-catalog searches answered a second | 400, or 1.3 a node | **203** | 1.3 a node | 1.3 a node | 1.3 a node | |
| Searches answered, steady | 99.99% | **99.67%** | **99.97%** | 100% | 100% | |
| The same with a failover | 99.9% | **99.6 to 99.7%**; **97.8%** with a zone lost | 99.97% or more; **99.81%** with a zone lost | 99.98% or more | 100% if clients avoid the dead node | |
| Writes resume after a kill | 2 s | **11.0 s** | **6.3 s**, with a crippled successor | 0.7 s | [0.9 to 1.5 s](failover-times.md); [**2.1 to 3.8 s**](failover-times.md#on-busy-cores) on busy cores with five times the updates | |
| After a pause or a partition | 5 s | **8.7 and 5.5 s** | 4.2 and 4.6 s | 4.1 and 3.8 s | 3.8 to 4.2 s | 4.1 s |
| Planned move or rolling restart | no failed request, writes wait 1 s | **4,757 updates, 9.0 s**, amid unplanned failovers | none, 0.8 s | none, 0.6 s | none for clients that [follow `/_ready`](../../docs/operate/install.md#load-balancer), 0.7 to 0.9 s; on busy cores **1.2 to 2.2 s** at worst, and [**two index creations cut off**](checks.md#known-misses) | |
| Restart with its disk | serving in 10 s | 8 to **16 s** | 8 to **11 s** | **11 to 12 s** | 3.7 s; 4.9 to 7.8 s on two cores | |
| New copy | 80% of disk or network, others within 3 s | | | | [**72** to 84%](merge-waves.md#new-copies-and-restarts), 2.0 s | |
| A wave of 400 × 6 GB | 15 minutes | 93 s for 400 × 180 MB | | | one such segment only | 167 s at 10 Gbit/s, 360 s at 1 |
| A primary's bytes with 1 and 8 replicas | within 2% | | | | [0.9%](merge-waves.md#a-primarys-bytes) | |
| All 400 shards and 25,000 updates/s on 32 cores | freshness 1.25 s | | | | [1.20 to 1.246 s](steady-state.md#400-shards-on-one-machine), on a quiet host | |
| 1,000 nodes and 4,000 shards | 5 requests a node | | | | | 4.4 with light traffic; 4.9 at a tenth of the size with all of it |

## Against tuned OpenSearch with remote store

Side by side on one machine, with [the same store, generator and cores](search-speed.md#against-opensearch). Ratios are of the medians of three turns, on a commit before the release.

| What | Target | Ratio |
|---|---|---|
| Fewer blob requests | 30 | 64 |
| Searches on the same cores, during updates | 4 | 20 to 32 in the three turns |
| Less CPU for each update | 4 | 4.4 |
| Fresher under the cap | 20 | [about 50](steady-state.md#opensearch-under-the-cap), from one rough run |
| Fresher with no cap | 2 | 3.4 with a 250 ms refresh; 1.3 with the default of 1 s |
| Quicker acknowledgments with no cap | 2 | 2.7 |
