# `verify` listed the nodes' probes as unreferenced

**Found by** an independent test of the tools.

**How it showed.** `probes/nonce-…` stayed in the list after `--cleanup-grace`, as if cleanup had stalled.

**Cause.** Those keys are in use for up to 20 minutes, and nothing refers to them.

**Fix.** The list leaves out `probes/`.

**Cost.** None.

**Test.** `BucketCheckTest.aStrayObjectIsListedButIsNoDamage`.
