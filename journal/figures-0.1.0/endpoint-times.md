# Endpoint times beside OpenSearch

One client sends one request at a time to each engine in turn. A row is the median time of each, and a ratio under 1 means that Sluice
was quicker. This says nothing of throughput or tails: see [benchmarking](../../docs/testing/benchmarking.md).

| Family | Input | Sluice, ms | OpenSearch, ms | Ratio | Turns |
|---|---|--:|--:|--:|--:|
| get | 0.4 KB | 101.8 | 1.5 | 69.13 | 41 |
| get | 200 KB | 95.6 | 2.9 | 32.81 | 39 |
| mget | 10 ids | 101.0 | 2.3 | 44.55 | 40 |
| mget | 1,000 ids | 102.9 | 18.5 | 5.57 | 30 |
| count | 100 items | 0.6 | 1.5 | 0.37 | 1472 |
| count | 100,000 items | 1.2 | 1.9 | 0.60 | 1062 |
| msearch | 2 searches | 1.4 | 3.5 | 0.40 | 630 |
| msearch | 100 searches | 15.9 | 39.9 | 0.40 | 54 |
| collapse | 100 items | 1.0 | 2.6 | 0.38 | 1025 |
| collapse | 100,000 items | 3.8 | 4.3 | 0.88 | 407 |
| sub-aggregations | 100 items | 1.1 | 3.1 | 0.36 | 741 |
| sub-aggregations | 100,000 items | 6.8 | 7.9 | 0.86 | 241 |
| function_score | 100 items | 0.4 | 1.1 | 0.40 | 1879 |
| function_score | 100,000 items | 5.1 | 4.2 | 1.22 | 406 |
| fuzzy | 100 items | 4.7 | 5.7 | 0.83 | 378 |
| fuzzy | 100,000 items | 14.7 | 14.4 | 1.03 | 121 |
| scroll | 10 pages of 5 | 4.3 | 9.3 | 0.46 | 216 |
| scroll | 10 pages of 1,000 | 43.1 | 79.6 | 0.54 | 20 |
| point in time | 5 pages of 5 | 2.7 | 6.6 | 0.41 | 398 |
| point in time | 5 pages of 1,000 | 35.6 | 87.2 | 0.41 | 24 |
| `_cat` | `indices`, of one | 1.0 | 1.4 | 0.70 | 1203 |
| `_cat` | `shards`, of all | 1.0 | 1.4 | 0.70 | 1401 |
| `_analyze` | 5 words | 0.2 | 0.2 | 0.94 | 6804 |
| `_analyze` | 9,000 words | 4.9 | 4.0 | 1.21 | 160 |
| gzip | 10 hits | 1.3 | 2.5 | 0.53 | 937 |
| gzip | 5,000 hits | 30.7 | 103.4 | 0.30 | 22 |
| single write | 0.4 KB | 65.2 | 161.9 | 0.40 | 15 |
| single write | 200 KB | 62.8 | 178.9 | 0.35 | 16 |
| update | 0.4 KB | 46.8 | 199.1 | 0.23 | 16 |
| update | 200 KB | 85.3 | 180.2 | 0.47 | 15 |
| bulk | 10 items | 72.4 | 191.3 | 0.38 | 14 |
| bulk | 5,000 items | 309.7 | 251.3 | 1.23 | 5 |
| alias swap | 1 alias | 80.6 | 152.9 | 0.53 | 17 |
| alias swap | 200 aliases | 84.5 | 154.1 | 0.55 | 17 |
| put mapping | 1 field | 52.0 | 154.6 | 0.34 | 5 |
| put mapping | 900 fields | 89.4 | 146.5 | 0.61 | 5 |
| create index | 1 shard | 263.1 | 881.9 | 0.30 | 5 |
| create index | 16 shards | 415.1 | 3064.4 | 0.14 | 5 |

## The gaps

- **Get and mget are slower by design.** A [get](../../docs/use/documents.md) waits for proof from the log that its primary has not been replaced, which
  takes a write to the blob store. OpenSearch answers from memory. A page that can show an item as of its last checkpoint should use an
  `ids` search. A `terms` lookup reads as a get does, and waits as long.
- **Sub-aggregations** run only for the terms that an answer keeps. That is not possible when the terms are ordered by a
  sub-aggregation, and such a search takes about 2.5 times as long.
- **A bulk of 5,000 items**, **`_analyze` of a long text** and **`function_score` over 100,000 items** are slower by about a fifth. None has been profiled.

## Method

```sh
bin/sluice up --dir /tmp/s --nodes 2 --port 9200 --store-rps 0
bench/opensearch up --dir /tmp/o --nodes 2 --heap 1g --port 9300
bench/endpoints.py --seconds 6 http://127.0.0.1:9200 http://127.0.0.1:9300    # Twice: the first run warms the JVMs
```

Each engine has two nodes with 1 GB of heap, and its own copy of Sluice's blob store with the `standard` latency. OpenSearch is 3.5.0 with
remote store and the script's tuned settings. The small index has 100 items in one shard, and the large one 100,000 in four. Both have one
replica. A search differs in each turn, so no result cache answers it. Most match nearly every item. The first third of a row's turns is
left out. `scroll` and `point in time` include opening and closing the view, and `create index` includes the wait for green.

## How far to trust it

- Both engines and the client shared four cores of a busy host. Sluice was commit `cec6c8c`. A ratio near 1 is a tie.
- This is the second of two runs, so both engines were warm. In an earlier trial with freshly started nodes beside a warm OpenSearch,
  Sluice's ratio was 4.1 for the large `msearch`, 2.1 for the large `function_score` and 1.9 for the large `fuzzy`.
- Writes mostly measure how long each engine gathers a batch for its log. OpenSearch's interval is set to 250 ms here.
- Rows with five turns are rough.
