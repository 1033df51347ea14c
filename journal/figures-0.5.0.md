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
