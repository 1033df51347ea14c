# The baseline

The tag `baseline` is commit `38a5fd9`, the first at which the main job ran end to end with the demo, both official clients, the paused-primary test and the docs in place.

It is not a naive build. The design's safety rules and its savings in requests lean on each other, so shared packs, deletes as doc ids, fetching merges ahead and the request budget were there from the start. Comparisons with it show tuning, not those choices; their worth was measured by taking them out.

Figures from the commits just before it, at 1/25 scale with no cap, 12 nodes and 62,500 listings a shard, on a 32-core machine that was busy with other work:

| Run | Wrong answers | Freshness p99 (target 3 s) | Acknowledgment p99 | Blob requests/s | Routed search p99 |
|---|---|---|---|---|---|
| Warm, 25 s | 0 | 1.17 s | 257 ms | 53 | 30 ms |
| Cold, 60 s, load average over 100 (`2642019`) | 0 | 1.52 s | 407 ms | 60 | 8.7 s, and 2.5% refused |

The demo took 44 s. The cold run is the lesson: twelve new JVMs on shared cores need about a minute before they carry 3,200 searches a second.

[figures-0.1.0/steady-state.md](figures-0.1.0/steady-state.md#at-125-scale-against-the-baseline) has its figures on a quiet machine, beside a later commit's.
