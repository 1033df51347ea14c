# Requests of an idle cluster

## Problem

Twelve idle nodes may make 6 requests a second. At rest they make 5.4, so cleanup has 36 a minute. After ten failovers and a rolling restart it took up to 270 a minute, and lasted four.

## Which requests

The store's counts by kind showed two sources.

| Source | Cost |
|---|---|
| Cleaning up after a dead writer | About 27 each: an owner record and a head for each of its shards, 14 log slots read at once to find the seal, and the seal and head writes |
| Quiet shards moving their files and manifests out of packs | About 100 for 16 shards, all in the second minute, since all went quiet together |

## Change

A successor's head now answers for all the shards that have settled in it, and the log is read one slot at a time, since nobody waits for it. [Three runs](figures-0.1.0/steady-state.md#after-failovers-and-idle) of each commit, side by side on eight shared cores:

| Minute after the failovers and their traffic | First | Second | Third | Fourth |
|---|---|---|---|---|
| `2d41d01` | 7.4, 7.5, 7.5 | 9.9, 9.8, 9.8 | 8.3, 8.3, 7.2 | 6.4, 5.5, 5.4 |
| `f74a09d` | 7.0, 6.7, 6.3 | 6.9, 7.0, 7.5 | 5.4, 5.4, 5.4 | 5.4, 5.4, 5.4 |

Up to four clusters shared those cores, and freshness p99 in their short spells of traffic was 1.14 to 1.49 s on the old commit and 1.16 to 1.47 s on the new.

## Not built

| Way to get under 6 in every minute | Against it |
|---|---|
| Spread the moves out of packs over three more grace periods | By our count that leaves about 5.95, with nothing for dead writers, and it spends three of the ten grace periods in the cleanup promise |
| Read heads every 4 s, not 3 | A copy would ride out a second less of a store outage |
| Read the catalog every 30 s, not 10 | A node that missed a change would follow an old alias three times as long |
