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
| Turns at its whole share and of 600 ms at most; the log stretches further and eases slowly | 1.12 | 1.73 | 4.3 | 6.5 | 5 |

We expected a budget for retries to be the cure, and it does cut the load most. But it starved replicas: their shares are small, the reads of missed
checkpoints piled up, and the proof waited behind them. And holding back the successor's retries slows the very thing that matters. What helps a takeover is
room, and only the other writers' logs can give it.

We shipped the last row, and a test on three real nodes then offered **20 times** a cap of 8. Our simulated nodes had been told the true size of the cap, near enough. With the
default of 3,000 a share is no limit at all, and with a longest turn each refused request came back twice a second. We added that case, and ran all again on later code:

| Offered after a kill, and the gap in s | 12 nodes, cap 45 | 12 nodes, cap 30 | 4 nodes told 3,000, cap 10 |
|---|---|---|---|
| The release's rules | 2.6 and 6.1 | 3.4 and 10.5 | 5.9 and 19.9 |
| Turns of 600 ms at most | 1.7 and 3.6 | 3.9 and 7.4 | 18.5 and 15.0 |
| Turns at what the pressure leaves of the share, and at least 8 a second | 1.7 and 5.8 | 2.7 and 13.7 | 3.5 and 13.9 |
| **At least 12** | 1.8 and 4.6 | 3.4 and 10.6 | 4.4 and 14.9 |

With 8, replicas refused searches at a cap of 30, and with 12 none did. Retries now add at most 12 requests a second on a node, but that is still several times a very low cap. The gap there
is mostly the takeover's own hundred requests. The next step would be for the controller to have the other writers stretch their logs while a takeover lasts.
