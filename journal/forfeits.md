# A primary that fails

A merge that did not fit the disk failed its primary. A failed primary cannot publish a final checkpoint, so it could leave only by a seal, and a seal
ends every term on the writer. Each successor merged again: 21 failovers in 45 s.

## Merges wait for room

| Option | Against it |
|---|---|
| Block the merge's write until there is room | It keeps the disk full, so the next flush fails instead |
| Queue the merge until there is room | It locks its segments against smaller merges that would fit |
| **Do not plan it, and drop it if a write fails all the same** | Chosen. Lucene treats any exception in a merge as fatal except its own abort, so a failed write is turned into that |

Lucene leaves an aborted merge's files until the writer closes, so the merge notes what it creates. A quota or a limit on file size does not show as free
space, so merges of that size then rest for a while.

## The other shards keep their terms

A flush that does not fit, or a damaged file, still fails one primary.

| Option | Against it |
|---|---|
| Hand the other shards to a new writer | Their terms still end, if gently |
| Reopen the primary in the same term, from its own log | No change to the protocol, but writes wait while a 5 GB file is fetched again, where a replica could take over in a second |
| Republish the base checkpoint in the new term, as released | That checkpoint would lack acknowledged writes, against P4 |
| **Forfeit: release the last checkpoint, and name the log slots to replay** | Chosen |

The writer stops the primary, waits until its records are stored, and says so in its head. Its log start moves on, so the others are not held back, but
cleanup keeps the named slots until a later term has settled. A term that has published nothing is forfeited with no log, which also spares the seal when a
copy cannot be loaded. The model has three more rules, and fails without each.

The first test on real processes still saw the other index change term. The protocol had held, and the planner then moved the sound shard to join the
failed one on its new writer. It now keeps a writer on which any shard works.

## Timers that suited small shards

| Decision | Was | Is |
|---|---|---|
| Stop naming an admitted merge that never came | After 30 s, which one slow publish outlasted | When a capture that began after the merge's end lacks it |
| Leave a slow replica behind | As long again plus a minute, and 30 minutes at most | When it is stuck, and only if another has checked the segment |
| Drop a loading copy | 60 s with no bytes of its own | 60 s in which it checked nothing and nothing moved in its queue |

With eight simulated nodes on links of 0.5 Gbit/s and shards of 6 GB, a zone that returned with empty disks had 50 copies dropped while they waited their
turn. Now it has none.
