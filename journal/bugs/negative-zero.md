# `terms` and `cardinality` merge -0.0 with 0.0

**Not fixed, and no fix has been tried.**

**Found by** an independent test of searches and loads.

**How it showed.** The bucket 0.0 counts two documents, and its own term query finds one.

**Cause.** `Scalars.key` turns both into the long 0.

**Test.** `known-issues/negative-zero.py`, which is expected to fail.
