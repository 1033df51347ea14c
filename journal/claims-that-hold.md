# Every writer claims its room, and a file holds the claims

## The problem

[Room for writes](room-for-writes.md) had batches and new copies estimate their room. Independent tests then filled disks through everything else: joined files of markers, a rewind's replay, and a returning copy. And a counted claim is no use once another program has taken the bytes.

## One way to the disk

All bytes of a shard's files pass `ShardFolder.write`, and come from three places. A download claims what it lacks before it opens. A merge has its claim as before. Everything else that a writer makes draws on the claims of its batches or its replay, or claims for itself and is left out if it cannot. `EveryWriteOnAFullDiskTest` lets another program take the whole disk at each write in turn.

## Holding a claim

| Option | Outcome |
|---|---|
| Keep the files in memory while the disk is full | Readers, uploads and audits all go by the folder's files |
| Let the flush wait for room | Gets would go on, but searches refuse after 10 s without the acknowledged writes |
| A ballast as large as the floor | A gibibyte on every node, and on a small disk still less than its unflushed writes |
| **A ballast as large as the claims** | Chosen. We had ruled a ballast out because Java cannot allocate without writing. `posix_fallocate` can |

It grows in steps of up to 4 MiB, so few batches make a call. It shrinks when a checkpoint is served on a tight disk, where merges need the room, and otherwise after a few quiet seconds. It does not shrink on an exhausted disk, since the other program would take that too. A write gives up only its own size, just before it happens.

The last 4 MiB count as used. We first meant to count them as free, as part of the floor. But a merge sees only what is really free, so the rewrite that the reserve is kept for would have missed by that much.

## What is left

- A flush that is larger than its claim and the cushion together still fails its primary on a disk with no free byte.
- Thousands of shards with one small write each claim less than the blocks that their files take.
