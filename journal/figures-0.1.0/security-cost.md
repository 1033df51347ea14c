# What TLS and passwords cost

On open connections, TLS and passwords cost the nodes too little to tell from noise. Two clusters of three nodes took turns on the same three cores, after
90 s of warming. Each had 40,000 items in four shards with two replicas, and took 250 updates and 800 searches a second from `sluice bench`. A cell
has three turns of 30 s. Both clusters got quicker from turn to turn, and every search was answered.

| | Plain | With `--security` |
|---|---|---|
| The nodes' cores | 1.31, 1.15, 0.96 | 1.29, 1.07, 1.03 |
| The store's cores | 0.08, 0.06, 0.06 | 0.10, 0.09, 0.08 |
| The client's cores | 0.41, 0.34, 0.28 | 0.52, 0.44, 0.38 |
| Routed search p50, ms | 1.39, 1.17, 0.92 | 1.52, 1.08, 0.95 |
| Routed search p99, ms | 42, 19, 10 | 20, 15, 17 |
| Acknowledgment p99, ms | 238, 253, 235 | 248, 218, 244 |
| Freshness p99, s | 1.15, 1.20, 1.12 | 1.18, 1.13, 1.15 |

This leaves out clients that open a connection for each request, and the highest load.
