# Figures that stood in release 0.5.0

[The manual](../docs/performance.md) has newer ones for these, and the rest.

## A sale day

Each row of `sluice bench sale-day` ran once, on nodes of one core: 8 for the overload, and 12 for the others. Each cell has routed searches first, and then the search box's.

| What happens | Target | Answered, % | p99, ms | p99 before | Commit |
|---|---|---|---|---|---|
| A replica is starved | 99.9%, at twice the p99 | 100; 100 | 30; 65 | 29; 69 | e9a5b230 |
| A zone is lost, at 52% busy | 99.9%, at 55% busy | **99.4; 99.0** | 115; 889 | 24; 49 | e817123b |
| It returns | No worse than the loss | 100; 100 | 57; 435 | | e817123b |
| Three times the peak, for 25 s | 90% of the peak's answers, at 250; 600 ms | **87; 67** of the peak's | **2,124; 2,187** | 157; 378 | c6bba8c1 |

## A shard of 31M listings

Commit 2f06ad8c took turns with 0.3.0, as a lone node. `sluice bench search-box --items 31000000 --searches 400 --duration 30s` ran against ten cores and an 8 GB heap. The rounds' warm stretches began after 89, 98 and 110 s. The third of 0.3.0 ran out of time.

| 31M listings in one shard | Target | Sluice | 0.3.0 |
|---|---|---|---|
| CPU ms a search | 2, and then 1.5 | **3.4, 2.5, 2.6** | 20.2, 20.1 |
| As a share of 0.3.0's | 0.1 | **0.17, 0.13** | |
| p50, ms | | 2.8, 1.9, 1.9 | 21, 18 |
| p99, ms | 150 | 25, 19, 20 | 229, 158 |
| Cold: CPU ms a search | Twice the warm | **7.8**, 4.2, 3.8 | 24, 24 |
| Cold: p99, s | | 3.5, 0.56, 0.16 | 7.8, 8.2 |
| Cold: unanswered, of 24,000 | None | **19**, 0, 0 | 0, 0 |
