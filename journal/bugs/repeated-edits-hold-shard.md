# Repeated changes of a wide document held its shard

**Found by** an independent test of writes.

**How it showed.** A bulk of 2 KB changed all 90,000 numbers of one listing 15 times. Another client's write got 503 after 30 s.

**Cause.** Joining two changes scanned the earlier edits for each later one. Finding an edit's offer, and a member's edits, were scans too. And each later change of one top-level number
copied or decoded all the edits of the offers, which made 6.5 MB of garbage for an update of 8 bytes.

**Fix.** All three go by hashes or tables. A lookup that wants no source leaves the offers' edits alone. Four changes of every number took 20.8 s of CPU and now take 0.55 s, against 0.3 s to index them whole.

**Cost.** A second change of a document before a flush or merge makes a small map.

**Test.** `ManyEditsTest`.
