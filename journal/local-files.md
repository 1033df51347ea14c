# A shard's local files

## One owner for deletion

A copy and a primary on one node share a folder, and an `IndexWriter` deletes every file that it does not reference. So
the writer sees only its own files, and its deletions merely let go of them. Readers, captures and downloads hold files
the same way, and one class deletes what nobody holds.

## Small files are mapped like any other

Each copy opens a 200 KB segment every second and closes it some seconds later, and closing a mapping stops every thread
of the JVM for a moment. We expected that to cost cores, and first read files of up to 500 KB from a bounded heap cache.

| Process CPU for one refresh of a primary and three replicas, with 40 searches | First run, ms | Second run, ms |
|---|---|---|
| Heap cache (full, at 255 MB) | 55.3 | 62.3 |
| Mapped | 54.2 | 60.9 |

That was 25 shards in one JVM with 100 idle threads, on a busy machine. With one shard, searches were as fast or faster
from mappings too. So the cache is gone. What stays in memory is the writer's scratch: the twenty or so parts of a small
compound file never reach the disk.

## Trusting large files after a restart

Reading 100 GB at each start would take minutes. A record beside each large file holds its length and change time. We
use the change time because a program can put the modification time back, as copying tools do. Rot changes neither, so
trusted files are read again in the background. Small files have no record and no sync, and are simply checked.

Downloads use no temporary name. A file is unproven until its checksum is right, whatever it is called.

## Promotion opens segments again

A copy reuses the primary's open segments. We tried the reverse too, handing the copy's segments to a new writer, but
Lucene asserts that both use the same `Directory`. It also takes two readers with one delete generation to have the same
live docs, which is false across terms. Opening the segments again takes tens of milliseconds, so we do that.
