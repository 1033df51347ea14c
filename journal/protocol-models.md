# Models of the protocol

## Problem

The simulation runs the real classes, but only on the schedules that it happens to draw. The first Promela model tried every schedule, but of one shard with no releases, lost replies, copies list or cleanup, and the protocol has changed since ([bucket-is-the-truth.md](bucket-is-the-truth.md), [copies-in-the-head.md](copies-in-the-head.md)). The models had to follow the code as built, and run in CI on two cores.

## Five small models

Each takes for granted what another shows. Every rule has a `BREAK_` variant that must fail an assertion, which also shows that the bounds are wide enough to need that rule.

| Model | Covers | Bounds | States | Broken variants |
|---|---|---|---|---|
| `takeover.pml` | Seals, releases, a shard that returns to its first writer, a writer that never publishes, checkpoints ahead of the log, trimming, the janitor's log end, what a head proves | 3 writers, 4 terms, 2 writes | 2.9 million | 17 |
| `shared-log.pml` | Two shards with one log start: marks, captures that race with writes, a shard that joins or leaves | 2 writes, any number of heads | 3.8 million | 5 |
| `witnesses.pml` | A store that loses a slot: no false alarm, and no seal before a witnessed slot | 3 writes, 1 loss, 2 takeovers | 408,879 | 5 |
| `outcomes.pml` | Lost replies, late landings and the read-back, for a head, a log slot and the catalog | 2 clients, up to 5 writes | 1,636 | 6 |
| `copies.pml` | Proofs and their age, hints, the lists of copies and leavers, the floor, a refresh, a restart | 1 copy, 2 writers, 2 checkpoints | 1.3 million | 10 |
| `barrier.pml` | A close, block or alias change against writes on their way and a failover | 3 primaries in turn | 8,477 | 6 |
| `rebuild.pml` | A rebuild's feeds against a failover, and copies that come late or twice | 2 primaries in turn, 3 writes, 2 target shards | 189,739 | 7 |
| `switch.pml` | A rebuild's switch against writes, a failover and ended holds | 2 primaries in turn, 3 writes, 2 holds | 41,041 | 6 |
| `cleanup.pml` | The pack floor, `settled`, orphans by term, released and deposed writers, the janitor | 3 terms, 4 checkpoints, 1 copy | 2.1 million | 9 |
| `roll.pml` | The roll's three keys as one register | 2 writers, 1 reader, 4 ballots | 690,096 | 4 |
| `roll-repair.pml` | A key of the roll that is rebuilt amid rounds | 3 rounds, 1 repair | 119,826 | 1 |

Not modelled: liveness, tombstones, merges fetched ahead, multipart uploads, the grace period, clocks that disagree, gets, local disks, the controller and its lease. No model has two shards in one pack. Nothing checks that the code matches the models, or that the five compose; the simulation is there for both.

## What did not fit

| First attempt | Stopped, unfinished, at | Change |
|---|---|---|
| Takeover: any of three writers claims any number of times | 7.7 million states, with only 3 terms | Each tries once, the third only publishes, and the janitor tends only the first |
| Cleanup: each delete is a step of its own | 13 million | All that may go is deleted after every step. Deleting more never hides a violation |
| Shared log: 3 writes | 15 million | 2 writes |
| Copies: 3 checkpoints | 9 million | 2 checkpoints |

## What was found

The models found no fault in the protocol.

Reading the code for them found one outside it. A copy deleted unneeded local files only after it had applied a checkpoint. So if an old disk, or a series of failed loads, had filled the disk with superseded files, no checkpoint could ever fit. The simulated disk had been full only for a set time. Once an old disk stayed full until its leftovers were deleted, 18 of 300 schedules never recovered. A copy now tidies before its first load and after a failed one.
