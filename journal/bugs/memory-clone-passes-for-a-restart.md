# A node on a clone of a machine's memory served beside its original

**Found by** a reading of [the fix for clones of a disk](clone-skips-the-lease.md), and shown in the simulator.

**How it showed.** A node was started on a clone of a lone node's machine, at another address. It took office at once, and both were vouched for.

**Cause.** The clone has the same boot id and lock file, which passed for proof that the last process had ended.

**Fix.** The host in the node's address must be the same too. The port may differ.

**What remained.** A clone with the same host, such as `127.0.0.1`, still passed, until [a later fix](../cloned-machines.md).

**Cost.** A node that restarts in its folder under another host, as a container may, waits as after a reboot: 4 s, or about 22 s if all do so at once.

**Test.** `ClonedMachineTest`.
