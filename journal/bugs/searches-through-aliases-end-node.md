# Searches through large aliases, or many, ended a node

**Found by** an independent test of limits under load.

**How it showed.** A node with 512 MB ran out of heap under one multi-search of 37 KB through an alias that filters by 60,000 terms, and under 200 points in time. So it did when the searches named `_index` and the
index had 50,000 aliases. With that many, `GET /_alias` and a long `indices_boost` held HTTP threads for minutes.

**Cause.** Each search made the filter's text anew, and a call to another node repeated it for each shard. A body that named `_index` was given every alias. No account had any of this. Listing aliases, and joining
those that a wildcard matches, took quadratic time. Each pattern of `indices_boost` was compared with the whole catalog.

**Fix.** A node has one copy of a long filter (`IndexRef`), and a call one for each index. Views count their filters, and a search counts their text as it is written, and the tree that it parses from one. A body gets only the aliases that it asks for, and one for each wildcard.
Its wildcards are compared only with the indices searched and their aliases, 5 million times at most. Claims alone would have kept the node alive, but refused most of such a multi-search.

**Cost.** A search through an alias hashes and scans a long filter once more. Calls leave out repeated filters only at feature level 2.

**Test.** `MemoryIT`, `ShardRefTest`.
