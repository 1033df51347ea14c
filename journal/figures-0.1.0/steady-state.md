# Requests, freshness and acknowledgments in a steady state

Every run used the standard store and traffic ([benchmarking.md](../../docs/testing/benchmarking.md)) on 32-vCPU AMD EPYC virtual machines, over loopback. None gave a wrong answer. Shards are far smaller than the 100 GB that the targets have in mind. [search-speed.md](search-speed.md#against-opensearch) has the same figures beside OpenSearch's.

## At 1/25 scale, against the baseline

Twelve nodes under a cap of 120 hold 16 shards of 12,500 listings with three replicas, in tmpfs, aged by as many updates as there are items. They take 1,000 updates/s and 3,200 searches/s. The tag `baseline` and commit `46026cf` took turns on an otherwise idle machine. Each cell has the three runs, in order.

```sh
bin/sluice up --dir /dev/shm/c --nodes 12 --zones 3 --store-rps 120 --heap 2g
bin/sluice bench --cluster /dev/shm/c --scale 1/25 --items 200000 --age 200000 --markers 30 --warm-up 50s --duration 40s
```

| | Target | `baseline` | `46026cf` |
|---|---|---|---|
| Blob requests a second | ≤ 60 | 56.9, 56.4, 56.7 | 55.4, 55.7, 56.2 |
| Freshness p99, ms | ≤ 1,250 | 1,141, 1,152, 1,203 | 1,151, 1,145, 1,136 |
| Acknowledgment p99, ms | ≤ 300 | 288, 284, 287 | 244, 250, 251 |
| Routed search p99, ms | ≤ 25 | 8.3, 8.6, 8.6 | 6.5, 5.9, 6.9 |
| Whole-catalog p99, ms | ≤ 150 | 28.8, 28.7, 33.3 | 21.9, 21.4, 24.0 |
| Nodes' cores | | 7.4, 7.5, 7.4 | 5.9, 5.5, 6.7 |
| vCPUs kept waiting by the host, s in all | | 47, 8, 13 | 141, 4, 40 |

No update or search was refused or failed in the measured 40 s. By the medians, the p99 is 24% shorter for both kinds of search and 13% shorter for acknowledgments, and the nodes take 21% less CPU and make 2% fewer requests. The two commits' ranges overlap only for freshness. The gain in acknowledgments is the least certain: an earlier commit overlapped with the baseline in one set of three.

Of about 56 requests, 32 are the log, 7 are packs and heads, 10 fetch packs, 2 move merged segments, 3 are freshness proofs and 1 reads the catalog. [The journal](../log-and-packs.md) has the alternatives that were measured.

## After failovers, and idle

The same cluster and traffic, on 12 vCPUs of a busy machine. One run of commit `f417216`, with windows of 60 s.

```sh
bin/sluice up --dir /tmp/c --nodes 12 --zones 3 --store-rps 120 --heap 1g --processors 2
bin/sluice bench --cluster /tmp/c --items 200000 --age 200000 --load-only
bench/steady /tmp/c --markers 30 --warm-up 60s
```

| | Target | At first | After ten failovers and a rolling restart |
|---|---|---|---|
| Blob requests a second | ≤ 60 | 56.5 | 58.0 |
| Freshness p99 | ≤ 1.25 s | 1.13 s | 1.14 s |
| Acknowledgment p99 | ≤ 300 ms | 248 ms | 270 ms |
| Primaries on the three writers | | 6, 5, 5 | 6, 5, 5 |

**Idle requests pass the target of 6 a second for one or two minutes, during cleanup.** These are three runs of `f74a09d`, with `--node-arg=--slow-start=0s`, `--items 80000` and `--searches 100 --warm-up 10s --duration 30s`.

| Requests a second, in the minutes after the last write | First | Second | Third | Fourth |
|---|---|---|---|---|
| At first | 5.8, 5.7, 5.9 | **6.9, 6.9, 7.0** | 5.5, 5.4, 5.4 | 5.4, 5.3, 5.4 |
| After ten failovers and a rolling restart | **7.0, 6.7, 6.3** | **6.9, 7.0, 7.5** | 5.4 in each | 5.4 in each |

At rest, 4 requests a second are freshness proofs, 1.2 read the catalog and 0.2 are listings. In the second idle minute, quiet shards move their last files out of packs, which takes about six requests a shard. After failovers the controller's node also seals and clears the logs of the writers that ended. [The journal](../idle-requests.md) says why we did not spread that out.

## With a refresh every 250 ms

Twelve nodes with no cap hold 18,750 listings a shard in tmpfs, on an otherwise idle machine. They take 1,000 updates/s and 3,200 searches/s, all of which were answered. Three runs of commit `fab4f10`; the host kept the first waiting for 87 s of vCPU time.

```sh
bin/sluice up --dir /dev/shm/c --nodes 12 --zones 3 --store-rps 0 --heap 2g
bin/sluice bench --cluster /dev/shm/c --items 300000 --refresh 250ms --markers 30 --warm-up 50s --duration 60s
```

| | Target | |
|---|---|---|
| Freshness p99, ms | ≤ 600 | 437, 392, 393 |
| The worst sample, ms | | 525, 467, 443 |
| Acknowledgment p99, ms | ≤ 300 | 238, 242, 250 |
| Blob requests a second | | 105 in each |

[search-speed.md](search-speed.md#against-opensearch) has the figure for five nodes with no searches.

## Writers that are short of CPU

**A writer with a third of two cores misses the acknowledgment target.** A seller's feed of 500 operations then takes about 400 ms to acknowledge, and other bulks for its shard wait while it is indexed.

Each of twelve nodes is pinned to two vCPUs with `taskset`, and the store and the generator to the other eight. From second 30 of the traffic, two busy loops run on each vCPU of the three writers. That is a stand-in for slow, shared machines, and not a run on them.

```sh
bin/sluice up --dir /dev/shm/c --nodes 12 --zones 3 --store-rps 120 --heap 3g --processors 2 \
  --java-opts='-XX:-UseZGC -XX:+UseG1GC -XX:MaxGCPauseMillis=10 -XX:+UseTransparentHugePages -Xms1g'
bin/sluice bench --cluster /dev/shm/c --items 200000 --load-only
bin/sluice bench --cluster /dev/shm/c --items 200000 --reuse --markers 30 --ramp 10s --warm-up 45s --duration 90s
```

| Three runs of `9c34c87` | Target | |
|---|---|---|
| Acknowledgment p99, ms | ≤ 300 | **379, 393, 382** |
| Its median, for all bulks and for feeds, ms | | 133, 137, 133; 390, 404, 383 |
| Freshness p99, ms | ≤ 1,250 | 1,187, 1,233, 1,196 |
| Blob requests a second | ≤ 60 | 58.5, 58.7, 57.9 |

[The journal](../acknowledgment-tail.md) has where the time goes, and a way to shorten it that doubles the time of feeds.

## 400 shards on one machine

**The freshness target was met in all three runs, narrowly, and the acknowledgment target in none:** this load is at the limit of 32 vCPUs. Sixteen nodes hold 400 shards of 1,000 listings and their 1,200 replicas, in tmpfs, on an otherwise idle machine. They are offered 25,000 updates/s and 500 searches/s. Commits `db4e179` and `30e1cf1` took turns. Each cell has three runs, in order.

```sh
bin/sluice up --dir /tmp/c --nodes 16 --zones 4 --heap 4g --processors 8 --node-arg=--cleanup-grace=4s \
  --java-opts='-XX:-UseZGC -XX:+UseG1GC -XX:+UseTransparentHugePages'
SLUICE_HEAP=6g bin/sluice bench --cluster /tmp/c --scale 1 --items 400000 --searches 500 --markers 30 \
  --ramp 80s --warm-up 115s --duration 40s
```

| | Target | `30e1cf1` | `db4e179` | `baseline`, with no ramp |
|---|---|---|---|---|
| Updates acknowledged a second | all | 25,060 in each | 25,057, 25,060, 25,060 | 24,562 twice; one run did not end in time |
| Updates refused or failed | | 0 | **106**, 0, 0 | 0 |
| Freshness p99, ms | ≤ 1,250 | 1,246, 1,217, 1,202 | **1,359**, 1,223, 1,213 | **1,536, 1,590** |
| Acknowledgment p99, ms | ≤ 300 | **578, 336, 349** | **48,726, 514, 406** | **43,000, 38,000** |
| Routed search p99, ms | ≤ 25 | **38.4**, 24.8, **25.7** | **85.1, 30.9, 28.6** | |
| Whole-catalog p99, ms | ≤ 150 | **251, 185, 246** | **590, 321, 227** | |
| Blob requests a second | | 351, 349, 351 | 371, 368, 368 | 318, 300 |
| Nodes' cores | | 27.3, 25.6, 25.5 | 27.7, 26.8, 25.5 | 28.9, 29.0 |
| vCPUs kept waiting by the host, s in all | | 12, 2, 2 | 181, 2, 1 | |

`30e1cf1` makes 5% fewer requests. In everything else the two commits' ranges overlap. Whether a run keeps up follows the host: `db4e179` fell behind when its vCPUs waited for 181 s, as it did in two of three earlier runs, with waits of 231 and 120 s. No run of `30e1cf1` met such a host, so these runs do not show that it would cope better.

The `baseline` column is from a separate set of runs, with 100 s of warm-up at the full rate. Cold JVMs build a backlog in the first seconds, and these had no cores to spare for working it off. G1 with huge pages takes [about a sixth less CPU](../writer-cpu.md#the-second-profile) on the write path than the default, ZGC, and lengthens the tails of searches.

## OpenSearch under the cap

Under a cap of 120, five OpenSearch 3.5.0 nodes with default settings and 5,000 listings a shard had a freshness p99 of 58.8 s and an acknowledgment p99 of 27.8 s, at 184 requests/s of which 65 were refused. That is about 50 times Sluice's freshness above (target 20). It is one run on busy cores, where the same cluster had 10.5 s with no cap, so take it as rough.
