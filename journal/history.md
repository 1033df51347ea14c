# History: rewinding to any instant

## The problem

In an operator's trial, undoing a bad feed meant restoring the last snapshot. That also lost all 10,000 good updates, half of them from before the feed. The restore downloaded 1,385 MB to replicas that held nearly the same files. Log records hold results, so a checkpoint and the log give any instant, but records had no time and the log was deleted within a minute.

A rebuild was expected to read the same log. It does not: a record has edits without their document, and deletes without a routing key, so another number of shards cannot use it.

## Where the log is kept

The figures for the first three are arithmetic, for 400 shards on 75 writers. Only the last was built.

| Option | For | Against |
|---|---|---|
| Leave the writers' slots in place | No upload at all | 864,000 objects a writer a day. Each round of cleanup lists them: 65,000 requests. A rewind of five minutes reads 225,000 slots. One index's retention keeps every other index's documents, deleted ones too |
| Read the slots back and pack them | Nothing in memory | A request for each slot |
| Copy from memory, and hold `log start` back until then | A takeover gets the tail by its usual replay | A takeover reads up to a minute of slots before it takes writes. With chapters of 30 s, a lost zone would spend 6 s of the store's cap on that |
| **Copy from memory, and name the held slots in the head** | Two requests a shard a minute. The tail is read after writes resume | The log is uploaded twice: 11% more uploads, with waypoints |

A shard's history could not name the held slots itself. An idle shard would have had to rewrite it as its neighbours moved the log on. The head is written anyway.

Records that do not fit in memory, which is half of the log's limit for all of a writer's shards, are read back from the slots as a successor would. So a store that refuses chapters costs space in the bucket and stops no write.

Chapters lie outside `shards/`, which the janitor lists whole in each round. It goes through them ten pages a round. The first version found a deleted shard's chapters through its history object, and so had to guess for how long a listing can be stale.

## Why each term starts with a waypoint

The first guess was that the log alone leads across a failover. It does not: a checkpoint can have records whose slot never landed, and a repeated request is then acknowledged from their receipts. The options were to hold each head back for its slots, which costs freshness, to take the waypoint in the background, which leaves a hole if the term dies first, or to take it before the first write. The last costs only failovers of indices with a retention. Writes resumed after a kill in 0.90, 1.60, 1.64 and 1.56 s, against 0.81, 1.21, 1.22 and 1.25 s, alternately. Not tried: uploading the waypoint beside the first pack, or leaving it out when the replay shows that there was no gap.

The same rule keeps each rewind within one term, so an owner's base needs only a list of chapters.

An index with no retention makes no request for a history, so a term without one leaves the old history in place, with its slots gone. Each keeping term therefore enters the history before it publishes, and a history is trusted only if it has the last term that published. model/history.pml fails without that.

## What an instant means

The plain rule is "up to the first record stamped later". With it, a clock that is a day ahead for ten seconds hides the rest of that day, and expires the whole history at once. `sluice check` makes just such jumps. "After the last record stamped earlier" fails the other way, and brings the bad feed back. Stamps that never go back are the first rule in another form. So the stamps stay raw, and where they pass the instant several times the chapters vote. Errors under a minute get no vote, so ordinary skew always gives the first passing. Expiry takes the earlier of two readings ten minutes apart.

## Sharing files

A shard that lacks a borrowed file links it from any open shard of its number that has the same name, length and checksum. Three things had to change for that:

- A link sets the change time, which the audit took for a write, and would have answered by reading the whole file. It now compares the number of links and the modification time.
- A download goes on with whatever file it finds under its name. If that has other links it is dropped first, or the bytes would land in the lender's file.
- The planner gave a new shard the emptiest group. It now starts beside its lender, and is balanced once it serves.

Together: a clone or restore of 556 MB of copies downloads under 1 MB and takes no disk. The parts were not timed apart.

## Schedules and drills

OpenSearch schedules snapshots by policies with cron expressions. Two index settings need no new part of the catalog, and follow the index through templates and rebuilds. A period's snapshot is named for it, so two controllers cannot take it twice. It carries its cluster's uuid, since otherwise a cluster started on an old backup would expire the very snapshot that it was to restore.

A backup bucket was refused once any index had been there, though the copy already made sure that no cluster runs. It now refuses only an index that was not restored, which is what tells a backup from a cluster of its own.

## What it costs

These are from one run on a busy machine: two nodes on three cores, the standard store, and a shard of 100,000 standard listings (278 MB) with one replica. `sluice bench --updates 62` gave it what each of 400 shards gets of 25,000 updates a second, for 13 minutes, beside a twin with no retention.

| | Measured | For a day, by arithmetic |
|---|---|---|
| Chapters | 180 bytes an update, or 800 for a whole listing | 1 GB a shard |
| Waypoints' copies of small files | 6.5 MB each | 0.9 GB a shard |
| Segments that merges replace meanwhile | Too short a run to tell | At most what the shard uploads, which was 12 GB |
| Requests | Two a minute for each shard that takes writes, and none for a slot | 13 a second for 400 shards |
| Uploads | 11% more | |
| CPU, and freshness at p99 | Within 1% | |
| Writes resume after a kill | In 0.9 to 1.6 s, against 0.8 to 1.25 s | |

| Until both copies serve, in three runs each | Time | Downloaded, of 556 MB |
|---|---|---|
| A restore beside its source | 1.1 to 1.4 s | Under 1 MB |
| A clone | 1.6 to 1.7 s | Under 1 MB |
| A rewind that replays 20,000 to 30,000 updates | 3.5 to 4.0 s | 27 to 87 MB |

A rewind to the end of a load indexes again what came after the last waypoint: 60,000 listings took 14 s.

## What the checks found

The simulation passed from its first run, which proved little, so rules were taken out one at a time.

| Without | Schedules that fail |
|---|---|
| The slots in the head | 7 of 12 |
| Old definitions being kept | 10 of 12 |
| Settling only once the old log is copied | 0 of 24 at first. 6 of 12 once primaries move while chapters cannot be written |
| A release waiting for its last slot | 0 of 12, even so. Those writes are in the next waypoint, so only instants within the handover would lack them |

With every rule, 215 schedules checked 3,320 rewinds and clones.

Two bad reads at first counted as damage, which starts a history afresh. The checker's hostile store flips a bit in one read of twenty, so that would have been one takeover in 400. Damage now needs three reads with the same wrong bytes.
