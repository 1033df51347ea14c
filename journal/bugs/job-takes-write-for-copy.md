# A job took a client's write for a rebuild's copy, and the reverse

**Found by** two independent tests of [going over to a target](switch-strands-job.md).

**How it showed.**

- A deletion took documents that a feed had sent again after the switch, with the same version and source.
- A deletion stopped halfway when a feed created one of its deleted ids again, at version 1.
- A deletion that a switch overtook on its way answered 200, and deleted nothing.

**Cause.** Nothing recorded which of a target's documents were copies. `Relisting` guessed from versions and sources. A primary went by when a document was published, and for a copy that is the time of the switch.

**Fix.** The switch notes each shard's last sequence number in the target's settings (`LastCopies`). A match carries over only if it is still a copy in every index since, and only a copy can lack a job's write. A primary that would spare a copy refuses the deletion, which then chooses in the source and goes over (`OvertakenDeletion`).

A rebuild that began at feature level 1 now names its source at the switch, so jobs follow it if the level has been raised by then.

**What was dropped.** The catalog that a node had at a request's arrival cannot alone say that the switch came later, since it may be old. At feature level 1 it is all that there is, so such a deletion gets a 503. Following at that level was not built: a node of 0.4.0 may take the job over, and would drop where it has gone.

**Cost.** Every switch stores a new definition of the target while writes are held. The setting is part of format version 5. A job that has missed several switches reads each match in each target.

**Test.** `JobAtSwitchesTest`. It holds every call of a runner, puts seeded writes, switches, alias moves, pauses and kills between them, and judges by a model.
