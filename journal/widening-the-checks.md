# Widening the checks

## The problem

Release 0.1.0 passed hours of `sluice check` and 100,000 simulated schedules, and still replayed writes by the wrong mapping, added
fields for refused writes, and let one bulk load end every node. Neither check could have seen those. The first wrote small documents to
two indices that never changed. The second had a model in place of the write path, and no catalog.

## Judging what clients cannot read back

| Question | Options | Chosen, and why |
|---|---|---|
| By which rules was a document indexed? | Kill at a chosen instant and compare with a run without the kill; or make the index say | Each change of rules has its own field and a query that finds only documents indexed after it. One search adds those up as bits of the score. It works at any instant of any fault, and needs no second run |
| Did a refusal change anything? | Compare the catalog before and after; or give each request a name of its own | Names. A comparison needs a quiet cluster, and misses a change that lands 10 s after its 429 |
| Is a facet or an order right? | Compare with a whole read of the same checkpoint; or work it out from the writes | From the writes. Whole reads leave out the large listings, and would share a stale value with the facet. The price is that a write in doubt can leave a state unknown: 10 to 45% of shoppers' searches in runs of five minutes |
| Which write does a document show, if an update may change only numbers? | | Stamps became numbers. A third of updates leave the prices alone, so a later change must not hide the loss of an earlier one |
| Did writes resume, did a restart fail a request? | Excuse failures near any other fault; or run alone | With two faults always running, nearly every failure would be excused. Three faults now wait for health and run alone. They take about 40% of a run |

A story's step may land late, after its retry and after later steps. Deciding in the judge which late steps were possible looked
endless, so every step is harmless at any later time: names are never reused, and writes go through an alias so that a late one creates no index.

A full disk is a tmpfs in a private mount namespace. A limit on file sizes would be simpler, but free space would not show it, and
merges now decide by free space.

## The write path in the simulator

The write path blocks: on futures, on locks, and in Lucene's merges. The simulator's fibers cannot intercept that.

| Option | |
|---|---|
| Rewrite it on fibers | It would put indexing under the one lock, or need a second copy of the logic |
| Send each blocking wait through an interface | Lucene's own waits are out of reach, and each new `join` would hang the simulator |
| **Virtual threads with the simulated world as their scheduler** | Chosen. The product only had to take its clock, timers and threads from one interface. It needs a constructor that the JDK does not publish, in tests only |

A schedule of 100 simulated seconds takes about 1.2 s of CPU, most of it Lucene's. Its record goes to the same judge as that of real
processes, so there is one set of rules. Two things broke exact replay, and both were a real thread touching a simulated one:

- A thread that met a real one at a monitor was handed back at once, and that drew a random number. It now draws none.
- A real thread that released files woke a simulated one through their shared queue, and the wake-up was lost. One to three schedules in a
  hundred then never recovered, only under load, and passed when replayed. The first guess was the time allowed for monitors. Printing each waker
  found it in one run. Those threads are simulated too now.

## What they found

| Found by | What | Fix |
|---|---|---|
| `check`, in its first 20 s | A bulk that indexed an id and then created it with a new field got a 409, and added the field | The batch is rehearsed before its fields are stored |
| The simulator, seed 0 | Two creations of one id raced, each with its own field. The loser's stayed | A batch that stores fields reserves its ids |
| The simulator, seed 7, after that fix | A primary stored the field and was deposed. The retry met a conflict on its successor | Such a write gets a 503 |

Mistakes in the checks themselves:

- A flood that compressed well got through a store slowed to 200 KB/s, so the release survived 1.1 GB of it. That kind of flood now meets a stalled store.
- The simulated network failed the run when any handler failed. The catalog's may rightly answer 503, which is now passed to the caller, as over TCP.
- The first planted log limit, 2^40 bytes, overflowed a timeout in takeovers. That run broke rules for the wrong reason, and counts only for the other two planted bugs.
- Three runs on eight cores starved each other: a start took 65 s. Reading `/proc` to learn who owned each connection was much of the checker's own
  time, so each node now has its own proxies for the store and the coordinators.

## Every run

| Commit | Runs of `check` | Outcome |
|---|---|---|
| Before the fixes | Seeds 1 to 3 and 11 to 13, 15 minutes | All failed, as they should: refusals that added fields in six, replay by the wrong mapping in three, and heaps exhausted by large reads in one. Two more never started, for a missing jar |
| With planted bugs | Seeds 41 and 42 | Both failed. The first caught the replay and the refusal, and the second the replay and the log |
| During the work, up to `5a961379` | Seeds 21, 22, 31 to 40 and 43 to 45, 78 minutes | All passed. The checker could not read its own record of the first two, which were judged after that was mended |
| `6cd29e2b` | Seeds 46 and 47, 12 minutes | Both failed `bucket_is_clean`, on one unfinished upload under `probes/`. The promise exempts that prefix, and the judge left out its objects but not its uploads. It now leaves out both, and `ProbeKeysTest` holds them to their 20 minutes |
| `d963ba53` | Seeds 101 to 110, 60 minutes | Nine passed. Seed 110 failed `seals_are_final`: a node that tries a failing write for another names its probe after the real key, and the judge took `probes/…/borrowed` for a permanent list. The same record passes the corrected judge |

Before the last commit, 1,000 schedules of writes and 10,000 of replication passed. Two of 600 with snapshots crashed the fault injector, which drew a
primary when every index was deleted; it now skips that strike. On the last commit a batch of 1,000 was stopped unfinished, to leave its cores to the clusters.

Five clusters on 20 cores were too many for the aim of unsaturated cores. A cluster needs four to itself on average, and more while nodes restart.

## A larger model, once

The check's segments have about a hundred documents, and reach the paths of large ones only because a property lowers their thresholds.
So a throwaway script kept 300,000 documents in arrays, changed 1 to 20,000 at a time with kills and forced merges between, and compared totals,
orders, sources and 13 kinds of facet, in searches and in older points in time. It is not in the repository. Its results are with the others in
[the closing runs](#the-closing-runs).

## The closing runs

These are on `d963ba53`, each run once. No run lost a write or gave a wrong answer.

| Check | How much | Outcome |
|---|---|---|
| `check --duration 6m --rate 80`, seeds 101 to 110 | 459 faults of all 29 kinds, 5,200 takeovers, 166,987 acknowledged writes, 60,509 whole reads and 47,045 shoppers' searches | Nine passed. Seed 110 failed on a mistake in the judge, which took three deleted keys under `probes/` for permanent ones. Its record passes the corrected judge |
| `check --duration 5m --rate 80`, seeds 111 to 113 | Three clusters on 20 cores, which were 63% idle | All passed |
| `WriteSimulationTest`, `SnapshotSimulationTest`, `SimulationTest`, from seed 20000 | 400, 200 and 10,000 schedules | All passed |

For seeds 101 to 110, five clusters shared 20 cores, which were from 2 to 38% idle under load, and mostly under 20%. So these runs were close to saturation, and judge
no timings. Clients never retry, and many requests go to a stopped node or name one with no such copy: 60% of whole reads were answered.
Another 8,016 shoppers' searches could not be judged, since a write in doubt left their state unknown.

| On earlier commits | Outcome |
|---|---|
| Three planted bugs: replay by the newest mapping, a 429 that adds its field, and an unbounded log that is replayed from the heap | Caught by `indexed_by_its_own_rules`, `refused_changes_nothing` and `no_crash` |
| A model of 300,000 documents on one shard, with changes in place, merges and 12 kills. It is not in the repository | All 17,922 answers matched |
| `check judge` on [48 machines](../docs/testing/scale.md), without the stories | No violation in 50,202 acknowledged writes |

## Relevance, relays and large shards

Searches then began to keep terms, totals and finalists across refreshes, and to skip matches for most kinds of query. The check could not have seen a
mistake in most of that:

| Gap | Closed by |
|---|---|
| It had two titles, one word to search for, and never judged a score | Titles of one to seven words, eight more kinds of query, and `exact_ranking` |
| Every total was far below its limit of 10,000 | Half the questions have a limit under 200 |
| Five nodes are one group, so no search went through a relay | Relays are used from two groups, which `--nodes 8` gives |
| The store never answered 503, and nodes failed one or two at a time | `low_cap` and `zone_loss` |
| Any required term has few enough documents to be listed, whatever the property says. No segment has skip data or a dictionary, and no judged shard is busy | `bench/check-large` |

A BM25 score cannot be worked out from the writes, since deleted documents count until a merge that clients do not see. So a page is compared with a search
of the same checkpoints that asks for too many hits to skip any. Both read the same postings, so the large check also has a field whose texts are all of one length.
There the order of one word's hits follows from the writes alone.

The large check keeps every version of every listing as a row with the sequence numbers of its birth and death. Any checkpoint is then one comparison of arrays, and answers
can be judged in any order. It sends everything to a drained node that no fault strikes, so no write is in doubt and every answer is judged.

| Planted bug | `check` | `check-large` |
|---|---|---|
| A term's bound ignores its repeats in a document | Caught | Caught |
| A kept count takes a boolean for a term that never changes | Caught | Missed at first, and caught once more filters were booleans |
| A kept total ignores amendments | Not seen by itself | Missed at first, and caught once each question's limit followed its last total |
| A relay drops the age of a copy's proof | Missed under kills alone; caught by `honest_age` once copies were stalled | Not judged |

| Found by | What | Fix |
|---|---|---|
| `check-large`, seed 202 | With a boolean as an optional clause, a repeated search missed a best hit: 19 of 4,130 answers. Kept finalists assumed that no amendment changes a score | `3deb3c73`. The seed then passed, with more kinds of question |
| `CheckIT` | The checker reads the bucket by its own code, and stopped at the first packed manifest | It unpacks them |

`check` passed with that first bug in the product, on seed 201.

Neither check found two other wrong answers, which a review did. One word was scored by another clause's statistics (`08d9aded`), and no question here uses `cross_fields`.
The optimizing compiler dropped a lock (`ae27b5bb`). `check` runs without that compiler, and seeds 202 and 215 of the large check passed with it and the bug. They send only about
35 searches a second.

## The runs for 0.2.0

These are on `2f73dc4b`, each run once. No run lost a write or gave a wrong answer.

| Check | How much | Outcome |
|---|---|---|
| `check --duration 5m --rate 80`, seeds 221 and 224 on five nodes, and 222 and 226 with `--nodes 8 --shards 4`. Seed 221 had the optimizing compiler | 135 faults of all 31 kinds, 1,499 takeovers, 55,546 acknowledged writes, 17,004 whole reads, 14,955 shoppers' searches and 4,817 rankings | All passed |
| `check-large`, seed 223, and 225 with four shards of 110,000 on nine nodes, through relays | 1,149,722 writes with the loads, and 14,697 answers | None wrong. 13 searches in a point in time got a 503 |
| `SimulationTest`, `WriteSimulationTest`, `SnapshotSimulationTest`, from seed 320000 | 20,000, 600 and 200 schedules | All passed |

Seeds 221 to 223 shared 16 cores, which were 60% busy on average, but over 90% for a minute or more. Seeds 224 and 225 kept them 46% busy. Seed 226 shared eight with
other work, at about 80%. Of the whole reads 52% were answered, for the reasons above, and another 3,525 shoppers' searches met an unknown state.

| On earlier commits | Runs | Outcome |
|---|---|---|
| Before `3b87c755` | `check` 901, with four kinds of fault, and `check-large` 902 | Passed |
| The same, with four planted bugs | `check` 903 and 906, `check-large` 904 and 905 | All failed, as they should |
| `9a7d9401` | `check` 201, `check-large` 202 | The first passed. The second found the missed hits |
| `20801971` | `check-large` 203; 8,000, 400 and 160 schedules from seeds 300000 and 310000 | Passed |
| `63ec8ebd` | `check` 211 and 212 | Passed |
| `08d9aded` | `check` 213 and 214, `check-large` 202 and 215 | Passed |

## Nested offers

No check changed an offer in place under faults, and the counters were read only by gets, which show no doc values. Offers could have joined the main listings, but
writes in doubt left the state unknown for 211 of 612 shoppers' searches in a short run. So they have a story whose changes are conditional and sent until applied, and every answer is judged.

Two bugs were planted in the product: the log names the first offer for every edit, which shows only after a replay; and negative values of nested objects are left out of their rows.

| Run of 75 s on three cores | Offers changed | Searches of them | Caught |
|---|---|---|---|
| 3 nodes; kills, empty disks and zombies. The second bug was only below -2^46 | 24 | 32 | Neither. Sales were wasted on dead nodes, so no counter got that low, and the seller waited 15 s for each paused node |
| The same. The seller keeps to a node that answers, a refused connection costs no sale, and the bug takes any negative value | 24 | 5 | The second. No write at all was acknowledged for 80 s, with nodes killed every few seconds |
| 4 nodes; isolation, zombies, stalled publishing and a hostile store | 716 | 175 | Both: 35 searches, and 250 cases of counters |
| The same with no bug | | 99 | It passes |

So a pass on few cores can mean little. Read the counts in `judged`.
