# Striped downloads

The store gives one request 90 MB/s, and a download was one request for each object. An aged shard is mostly a few large
files, so a new copy of a 6 GB segment would take 68 s on any network. Parallel ranges fix that, but the checksum and the
resumption both relied on bytes arriving in order.

| Option, weighed on paper | Against it |
|---|---|
| A window of 64 MB parts, with the checksum following the first gap | 95 requests a replica for 6 GB, and the checksum reads each byte back |
| Ranges in separate files, joined at the end | Writes everything twice |
| Fill the file in any order, and checksum it at the end | Reads 6 GB back, from the disk once it is larger than the page cache |
| **Up to 16 equal stripes, each with its own running checksum** | Needs a record of the holes |

CRCs are linear, so the stripes' checksums combine into the file's with no second read, and the manifest's format did
not change. The record of progress is never synced or trusted: after a restart the checksums are computed from the bytes
that are there, so a record that ran ahead of a power cut costs one more download and nothing else.

## How many stripes

`bench/large-segment add-copy` with a 6.1 GB shard, three times, while two small shards on the same nodes take traffic:

| Streams | GB/s | Worst freshness of the small shards |
|---|---|---|
| **16** | **1.26 to 1.32** | **1.6 s** |
| 32, on colder JVMs | 1.16 to 1.43 | 3.2 s |

We expected 32 to come close to the 2.1 GB/s of the disk. With no traffic at all it reached 1.55 GB/s, and under traffic it
pushed the neighbours past 3 s, so 16 stays. We did not find what limits it; all the stripes write to one file, and the
node's pools were sized for four cores. The change is the number beside `Priority.RECOVERY`.
