# The bucket is the only truth

## Problem

Replicas may not copy from their primary, the store allows 3,000 requests a second, and a primary can be paused at any instant and wake up later. We needed a fence that costs no request per write and does not trust a failure detector.

## What other engines do

From their source and design notes, as summarised when the project began; we ran only OpenSearch.

| Engine | Fence | Why we differ |
|---|---|---|
| OpenSearch remote store | Replicas check the term on each write; manifests are unconditional and found by listing | One object per file and a log per shard come to over 11,000 requests/s at 400 shards. A stale listing can roll a replica back, cleanup keeps ten manifests whatever readers need, and a stale replica keeps answering |
| Elasticsearch stateless | A log per node, then a check with the cluster state before each acknowledgment | We took the log per node. Its request savings come from search nodes reading the newest bytes from the primary, which we may not do. Its fence needs the master |
| Solr ZERO | A ZooKeeper CAS per commit | No log, so each batch is a commit, and safety rests on ZooKeeper's disk |
| SlateDB | The successor fills the next log slot | We took this. We also took its lesson: cleanup that deletes the fence undoes it |
| Neon | A generation in every key, validated before deletes | History may fork there. We need one agreed cut per term |
| nrtsearch | None | We took pre-copy of merges, and its lesson that a new primary must not reuse file names |

## Choice

Two seals, both conditional writes that the old writer has to pass through anyway: its head (`If-Match`) and the next slot of its log (`If-None-Match`). A wrong suspicion is then harmless, so failure detection can be quick, and the coordinator holds nothing worth keeping.

## Where we changed the starting design

**A checkpoint does not wait for the log.** The design had the head wait until the log held everything in the pack. That adds up to a log interval plus a PUT to every refresh, against a freshness budget with about 150 ms to spare. We could find nothing that it protects: a published checkpoint is itself durable, replay skips records that it already holds, and the head's log start never passes the confirmed slots. The model of the takeover already allowed it. One consequence is visible: a write can be searchable a few milliseconds before it is acknowledged.

**One log start per head, not one per shard.** Our first sketch gave each entry the open slot at the time of its capture. A shard that joined a running writer could then name a slot that had just been trimmed; a takeover would see a free slot there, seal too early and lose writes. We caught this on paper. The log now marks each shard's first unpublished slot under its own lock, and the head carries only the minimum.

**The seal's slot is noted in the head before a dead log is deleted.** A janitor that crashed halfway would otherwise find a gap on its next run, take that for the end, write a second seal there and delete the real one. A sleeper could then acknowledge a write at the real end.

**Proofs every 3 s, not 2 s.** At 12 nodes, 2 s is 6 requests/s before the catalog's reads, and the idle target is 6 for everything. 3 s leaves two more tries inside the 10 s limit.
