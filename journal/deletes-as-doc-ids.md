# Shipping deletes as doc ids

Lucene rewrites a segment's whole live-docs file when one document in it is deleted. On a shard of 40 million documents,
62 scattered updates touch nearly every segment, which is up to 5 MB of files for a 200 KB flush.

| Option | Why not, or what it costs |
|---|---|
| Lucene's files | One bit for each document of each touched segment, at every refresh |
| Only the new deletes in each checkpoint | A few hundred bytes, but a copy that skips checkpoints needs the whole chain, and cleanup must keep it |
| **A bitmap, plus every delete since** | 29 KB a refresh at 40 million documents and 8 KB at 4 million (`AgedShardBenchmark`) |

The delta is sent again each time, so its total cost grows with the square of its age. Writing a new bitmap when that
total reaches the bitmap's size makes the two costs equal, which is the least their sum can be at a steady rate. The run
agrees: 15.6 KB of state and 13.1 KB of bitmaps. Segments of one size come due together, so a checkpoint starts no more
bitmaps once it has 256 KiB of them.

A copy applies the delta to a clone of its last live docs and checks the count. Its last deletes and the new delta can
only add up to the stated count if the former are all still deleted, so the check is exact, and when it fails the copy
starts from the bitmap. That makes a change of term no special case.

The primary finds new deletes by comparing live docs 65,536 bits at a time, and only in segments whose count moved. Lucene
still clones those segments' bits at each flush, and so does each copy. From 4 to 40 million documents the flush grows from
3.3 to 7.9 ms and a replica's swap from 1.2 to 2.2 ms.
