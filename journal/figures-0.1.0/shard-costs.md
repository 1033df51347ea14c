# What one shard costs

These figures are for Lucene and the local disk alone: no HTTP, log, blob store or caches. A refresh is 62 updates, one
second of a shard's standard traffic. Times are thread CPU, as means of 600 refreshes after 300 of warm-up, on JDK 25
with a 2 GB heap and a warm page cache. The machine had 32 AMD EPYC vCPUs and was busy with other work; expect 20% either way.

| For each refresh | 200,000 listings | 4 million tiny documents | 40 million tiny documents |
|---|---|---|---|
| Shard, MB | 636 | 171 | 1,735 |
| Segments | 9 | 8 | 25 |
| Lookups by id, ms | 0.8 | 0.7 | 1.3 |
| Indexing, ms | 5.4 | 0.4 | 0.4 |
| Flush and finding deletes, ms | 11.1 | 3.3 | 7.9 |
| Merging, ms | 15.4 | 1.3 | 1.1 |
| A replica's download and swap, ms | 1.6 | 1.2 | 2.2 |
| Closing and deleting old files, ms | 0.5 | 0.4 | 0.4 |
| Flushed and merged segments, KB | 809 | 28 | 27 |
| Reader state, with deltas, KB | 1.6 | 4.8 | 15.6 |
| Bitmaps, KB | 0.4 | 3.7 | 13.1 |
| Promoting a replica, once, ms elapsed | 13 | 23 | 77 |

The tiny documents have only an id. A tenth of them were updated beforehand, updates are uniform, and segments are capped
at 100 MB so that each holds about as many documents as a full segment of listings. Those columns show what a shard's
count of documents adds; the first shows what real documents add. No run is long enough to include the largest merges.

| On the 200,000 listings | µs |
|---|---|
| Routed text search | 315 |
| Routed filter and sort | 147 |
| One shard's part of a whole-catalog search, without facets | 508 |
| Fetching a page of hits | 39 |

```sh
mvn -q -Dquick -DskipTests package
run() { java -Xmx2g -XX:+UseCompactObjectHeaders -XX:ActiveProcessorCount=4 --enable-native-access=ALL-UNNAMED \
  --add-modules jdk.incubator.vector -cp 'target/sluice.jar:target/lib/*:target/test-classes' "$@"; }
run io.sluice.index.ListingShardBenchmark "$(mktemp -d)" 200000 600
run io.sluice.index.AgedShardBenchmark "$(mktemp -d)" 40000000 600
```
