# A failover under a cap below the need

With the cap below what the cluster needs, writes resumed 7 to 13 s after a kill, while the nodes offered twice the cap. The store admits requests as they
come, so a takeover's dozen steps each lose a lottery about half the time, and then wait up to a second.

We reproduced it in the simulator of requests: 12 nodes that need 55 a second, eight seeds for each row. *Offered* is in multiples of the cap, and the gap is the mean.

| | Cap 45: offered when steady | In the 6 s after a kill | Gap, s | Cap 30: gap, s | Samples of a refusing replica |
|---|---|---|---|---|---|
| Before | 1.22 | 2.24 | 5.8 | 9.0 | 5 |
| A flat pause of 200 ms | 1.21 | 2.65 | 4.9 | 7.7 | 0 |
| The log stretches sooner and further | 1.22 | 2.12 | 5.1 | 10.3 | 45 |
| Pressure eases three times as slowly | 1.08 | 1.84 | 3.6 | 8.2 | 10 |
| A node's retries take turns, at half its share | 1.23 | 1.54 | 5.5 | 8.8 | 4,925 |
| **Turns at its whole share and of 600 ms at most; the log stretches further and eases slowly** | 1.12 | 1.73 | 4.3 | 6.5 | 5 |

We expected a budget for retries to be the cure, and it does cut the load most. But it starved replicas: their shares are small, the reads of missed
checkpoints piled up, and the proof waited behind them. And holding back the successor's retries slows the very thing that matters. What helps a takeover is
room, and only the other writers' logs can give it.

So the load is no longer doubled at 45, but it is still 1.7 times the cap for those seconds, and 3.7 times at 30. About 1.3 of the 1.7 are first tries, by our count of an
unthrottled failover. The next step would be for the controller to tell the other writers to stretch their logs while a takeover lasts.
