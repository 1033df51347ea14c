# Striped downloads

The store gives one request 90 MB/s, and a download was one request for each object. An aged shard is mostly a few large
files, so a new copy of a 6 GB segment would take 68 s on any network. Parallel ranges fix that, but the checksum and the
resumption both relied on bytes arriving in order.

| Option, weighed on paper | Against it |
|---|---|
| A window of 64 MB parts, with the checksum following the first gap | 95 requests a replica for 6 GB, and the checksum reads each byte back |
| Ranges in separate files, joined at the end | Writes everything twice |
| Fill the file in any order, and checksum it at the end | Reads 6 GB back, from the disk once it is larger than the page cache |
| **Equal stripes, each with its own running checksum** | Needs a record of the holes |

CRCs are linear, so the stripes' checksums combine into the file's with no second read, and the manifest's format did
not change. The record of progress is never synced or trusted: after a restart the checksums are computed from the bytes
that are there, so a record that ran ahead of a power cut costs one more download and nothing else.

## How many stripes

`bench/large-segment add-copy`, from the request to serving, on a disk that `dd conv=fsync` fills at up to 2.2 GB/s. Two small shards on the same nodes took traffic in the rows that give their freshness.

| Shard | Streams | Written | GB/s | Worst freshness of the small shards |
|---|---|---|---|---|
| 6.1 GB | 16 | as each read returns | 1.26 to 1.32 | 1.6 s |
| 6.1 GB | 32, on colder JVMs | as each read returns | 1.16 to 1.43 | 3.2 s |
| 3.3 GB | 16 | as each read returns | 1.24 to 1.32 | |
| 3.3 GB | 32 | as each read returns | 1.15 to 1.30 | |
| 3.3 GB | 16 | in 512 KB | 1.26 to 1.28 | 1.7 s |
| 3.3 GB | 32 | in 512 KB | 1.43 to 1.63 | |
| 3.3 GB | 32 | in 1 MB | 1.37 to 1.60 | 2.1 s |
| **3.3 GB** | **24** | **in 512 KB, or after 10 ms** | **1.58 to 1.85** | **2.0 s** |

We expected 32 streams alone to come close to the disk, and they gained nothing. Larger writes alone gained nothing either, since the store allows 16 requests 1.44 GB/s. Each change hid the other's gain. We take the second limit to be the lock that a buffered write holds on its file, but did not trace it.

The rows with fixed sizes waited for a full buffer, which on a slow link would have looked like a stalled call and lost its bytes. The kept version passes on whatever has come after 10 ms, or when the reply is cut. It has 24 streams and not 32, since each one takes a share of a full link from urgent requests.
