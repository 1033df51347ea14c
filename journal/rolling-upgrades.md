# Upgrades that roll, and secrets that reload

## The problem

Each of the three upgrades so far stopped the whole cluster, with no way back, because a node wrote the newest format that it knew and refused every other greeting. A new password took a rolling restart, in which half the nodes refused it, and a new certificate took three.

## Feature levels

A level is a format version and a protocol version in one. `Formats.written()` is what every encoder and greeting uses. It starts at the oldest, and rises when the roll or a vouch names a higher level, or when an object of a higher version passes its checksum. That last rule matters for objects that are read, changed and written back: a node that has not yet heard of a raise must not write the catalog back in the older version.

| Option | Why not |
|---|---|
| Pass the level to each encoder | No static state, but eight writers in four modules and all their callers would carry a number that is the same in the whole process |
| Agree on a version for each connection | The bucket still needs one level, so there would be two mechanisms |
| Raise the level by itself once every node has it | The last restart of a roll would end the way back, before the new release had carried any traffic |

Two traps were found by reading, while building it:

- **The roll cannot follow the level.** A node takes a vote that it cannot read for damage, and rebuilds the key. An old node that was started by mistake would have blanked all three, and deposed the controller.
- **A lost roll raised the level.** A cluster with no roll began at its release's highest level, also on a bucket full of older data. It now begins at the level that the catalog shows.

`RollingUpgradeIT` rolls forward, back and forward under load, raises the level, and sees the old release refused. Its next release is this build with `-Dsluice.test.extra.levels=1`, which stamps version 5 on every object, record and greeting. This build really refuses those, so a writer that ignores the level fails the roll back. No field differs between the two, so the test cannot show that a future change of layout is guarded. Each such change needs that test against the real earlier release.

## Reloading

`FileWatch` compares the files' bytes every second. The kernel's notifications miss the swap of a symbolic link by which Kubernetes updates a secret, and times of change miss two writes within one tick.

A change of users replaces the table of checked passwords, and carries over the entries of users whose line is the same. Emptying it would make every client wait for a slow hash, one after another. Removing single entries would race with a check under way, and could keep a revoked password.
