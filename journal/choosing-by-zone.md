# Choosing a replica by word, by zone or by load

## The question

A whole-catalog search draws its lots by its query, so that a repeat finds [its kept answer](kept-answers.md#choosing-a-replica). That was chosen from a count of recorded searches. Nobody had timed it against the other ways, or counted the bytes that cross zones.

## The rig

Twelve nodes in three zones shared 32 quiet cores with their generator. They had 6M listings in six shards, so a search made three calls, for two shards each. It sent 3,000 searches and 372 updates a second to all nodes.
A file told the running nodes how to choose, and each way had 13 s to settle and 12 s of measuring. Bytes are the kernel's counts for the connections between nodes, without TLS.
There were three rounds, each with new processes and another order. No checked answer was wrong. The code and the script are [a patch](patches/ways-to-choose.patch).

| A replica is chosen by | CPU ms a search, all nodes | Shards that had a kept answer, % | KB a search between nodes | Of those, across zones |
|---|---|---|---|---|
| **The query** | (6.17); 4.69; 4.51 | 8.4; 10.4; 9.1 | 11.9 to 12.1 | 9.1; 8.7; 8.2 |
| Its rarest word | 4.95; (5.61); 4.27 | 8.9; 10.1; 9.1 | 11.9 to 12.3 | 9.1; 9.1; 9.2 |
| Load alone | 4.34; 4.60; 4.57 | 7.9; 7.8; 8.7 | 11.9 to 12.0 | 8.8; 9.0; 8.0 |
| The gatherer's zone, and then the query | 4.61; 4.38; 4.22 | 8.3; 8.4; 8.6 | 11.9 to 12.0 | 7.2; 7.1; 7.1 |
| The query, with writers as replicas | 4.76; 4.52; (5.88) | 7.7; 8.3; 9.4 | 10.6 to 10.9 | 7.0; 7.2; 7.4 |
| The zone, with writers as replicas | 4.59; 4.95; 4.65 | 7.0; 6.8; 7.8 | 10.6 | **2.6; 3.6; 1.3** |

Figures in brackets came first in their rounds, while the compilers were still at work. Later turns are cheaper throughout, by more than the ways differ.
A gatherer has no statistics of words, so the rarest was the one that its own searches had named least.

## What it shows

- **The CPU does not tell them apart.** Shards of 1M keep few answers, since most searches are too cheap to keep. And a replica that gathers uses its own copy, whatever the lots say. On 31M shards the query should gain more, and we did not run that.
- **The zone alone saves only a fifth of the bytes.** A group's writer is alone in its zone, so a third of the gatherers have no replica at home.
- **With the writers it saves 60 to 85%.** We did not trace what still crosses. Declines and hedges would.
- **Writers that search even the load out.** The least busy node took 1.0 cores in place of 0.5 to 0.6, but the busiest hardly less: 1.36 and 1.50 against 1.40 and 1.45. We did not measure freshness or acknowledgments meanwhile.

We had expected the zone to cost half of the kept answers. It cost a tenth of them, and a quarter with the writers.

## The choice

The query stays the default, and writers stay in reserve: freshness comes first, and they [already take what replicas decline](choosing-copies.md).

The last row is `preference=_zone`. At 8,000 searches a second, it would spare this cluster about 50 MB a second between zones. From 32 groups on, relays already keep most calls at home, and [add up their facets](passing-calls.md#relays).
