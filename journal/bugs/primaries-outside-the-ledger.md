# Primaries and a dictionary were outside the ledger

**Found by** a review of the journal's open items.

**How it showed.** On a node with 500 primaries, a collection left 25 MB more in the heap than before, and the ledger showed none of it. After two small writes to each it was 42 MB beside the segments. The Chinese dictionary added 7 MB. At the limit on shards, primaries fill over a third of the heap, which requests and caches were still promised.

**Cause.** Nothing counted a primary's writer, queue and publisher, or a dictionary that Lucene loads once.

**Fix.** The accounts `writes.primaries`, at 80 KB each, and `dictionaries`. Caches shrink and requests are refused in their place.

`index.changes` and `index.vectors` stay without a limit. They were in the ledger already, and hold what cannot be refused: accepted deletes, and a flush or merge that has begun.

**Cost.** A node with thousands of primaries has less room for caches and requests than it was told before.

**Test.** `MemoryIT.primariesAndDictionariesAreInTheLedger`.
