# `load` misses a cut fraction that is quoted or copied

**Not fixed, and no fix has been tried.**

**Found by** an independent test of searches and loads.

**How it showed.** After `10`, a line with `"10.99"`, or one that reaches a new field by `copy_to`, is cut with exit code 0.

**Cause.** `Fractions` notes only JSON numbers, under their own path.

**Test.** `known-issues/load-quoted-fraction.py`, which is expected to fail.
