# `verify` called a sound bucket damaged when the store refused its keys

**Found by** an independent test of the operator's tools.

**How it showed.** Reads of index files got `ExpiredToken`, and it exited with 3.

**Cause.** Every refusal of a ranged read was taken for the 416 of a short object.

**Fix.** It asks for the object's length. Only a short object is damage; any other refusal exits with 1.

**Cost.** None.

**Test.** `BucketCheckTest.aRefusalIsNoDamage`.
