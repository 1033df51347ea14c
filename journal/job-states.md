# One set of states for all jobs, and a real place in the catalog

## The problem

A review of the design found the jobs hard to follow, for three reasons.

- Their logic lived in the HTTP layer, though a job outlives its request. `rest/byquery` alone had 3,758 lines.
- No place said which steps a job may take. A job by query had its own phases, a rebuild had two flags, and a clone had only the text that users see.
- The catalog's format could not grow. So what a job had created was JSON inside a rebuild that was none, numbered 2<sup>62</sup> above the job, and the indices that a restore keeps from cleanup were packed into its id.

The last had a price that [the entries for all jobs](listings.md) made plain. Every search of a pattern checks whether the catalog has any rebuilds, and a test's helper that asked the same took a running job for one.

## The move

The jobs use the resolution of names, the changes to indices and the cluster's health, which were under `rest` too.

| Option | Verdict |
|---|---|
| Move only the jobs, and give them interfaces that `rest` implements | Few files change. But each interface would have one implementation, and the rules for a rebuild's settings would stay in the HTTP layer |
| **Move what they use as well, to `indices`** | About 140 files change their imports, and some members become public. `ArchitectureTest` now forbids the jobs any use of `rest` |

## The states

| Option | Verdict |
|---|---|
| A driver that calls `prepare`, `work` and `close` on each kind | The kinds differ in just what it would own: a clone retries from the start, a rebuild waits for an operator, and a job by query must close even when it fails. Not built |
| Derive the state from each kind's checkpoint | No new field, but the store of records would have to decode every kind |
| **Each report names its state, and one table checks every step** | The kinds keep their loops. A step back is an exception before it is stored |

The phases of a job by query became the shared states, with the same numbers, so its checkpoint keeps its bytes. The record has the state as a tagged field. At feature level 2 that is not stored, so a new runner is checked only against its own reports.

Snapshots and restores stay outside. They have no record and no successor, and run on fibers so that the simulator can schedule them. What they keep in the catalog is a hold on objects. Making them resumable would be a new feature.

A rebuild's `BUILDING`, `HOLDING` and `SWITCHED` also stay. They belong to the switch, which any primary may release, and not to the job's runner.

## The catalog

`JobEntry` is a tagged record. Feature level 2 must stay readable by release 0.5.0, so `JobNotes` turns entries into the old form and back, inside the catalog's two encodings and nowhere else.

A hold's scope is a tagged field too, and has no old form. At level 2 it is left out, and a hold with no scope keeps every index's objects, which is what 0.5.0 does for a hold of 0.4.0.

**Cost.** Until the level is raised, a restore, clone or rewind [holds up all cleanup](bugs/job-holds-all-cleanup.md) again while it prepares its shards. That is usually under a second, and at most ten minutes. Keeping the packed id for that time would have kept all of its code.

**Tests.** `JobServiceTest.noRunnerTakesAJobBack`. `JobFormatsTest` and `JobProgressTest` compare with bytes that release 0.5.0 wrote.
