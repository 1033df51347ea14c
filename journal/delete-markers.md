# A home for delete markers

**Problem.** A rebuild reached an item 75 s after its delete and brought it back. Markers lasted 60 s, and could not last longer: all of them
sat in the heap and were repeated in every manifest, so they were capped at about 130,000 a shard, past which deletes got a 429.
A migration needs them for days.

| Option | Why not, or why |
|---|---|
| Lucene's soft deletes, as OpenSearch uses for recovery | Merging, shipping and expiry would come free. But a tombstone is a document without fields, so one of them makes every norm and doc-values column of a merged segment sparse for the segment's life, and keeps it from ever being free of deletes. Searches would pay for a feature of writes. Rejected by reading, not built |
| A second Lucene index for each shard | A second writer, its threads and three files a flush, for a map from id to version |
| Objects of their own in the bucket | A new kind of key for cleanup, snapshots, `verify` and the models, and a takeover would have to download them first |
| **Sorted files in the checkpoint** | Replication already ships, checks, keeps and frees whatever files a snapshot lists, so the protocol does not change, and a replica has them when it takes over |

The newest 16 KiB stay in the manifest, so a shard with ordinary traffic never makes a file. Files merge as a binary counter does, up to 2 MiB,
because the merge runs inside a write and the file travels inside a refresh. The price is that a write of an *absent* id searches
every file, one for each 45,000 markers or so. With 3 million markers in one shard (65 files, 87 MB), empty documents with new ids went in at 32,000 to 35,000 a second, against
37,000 to 38,000 with none, on a machine that was busy with other work. A Bloom filter for each file would cut that, and was not needed.

Two things that the first design got wrong:

- Markers were looked up before documents, which was right while a write removed its id's marker. A file cannot be changed, so the document now comes first.
- Expiry by age would bring markers back when `gc_deletes` is raised, and possibly an older one for an id whose newer one was already dropped. A
  horizon that only moves forward, on a clock that is handed from primary to primary, removes both.
