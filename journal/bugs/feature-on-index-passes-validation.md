# A feature that asked for `_index` passed its validation, and failed in each search

**Found by** an independent test of learned ranking.

**How it showed.** The set was stored with 201. Every search with its model got a 400.

**Cause.** Validation gave the compiler the index's name. A search carries names only if its own body mentions `_index`.

**Fix.** Validation compiles as a search does, and gives the same 400.

**Cost.** None.

**Test.** `GlobalStateIT.aFeatureThatNoSearchCouldRunFailsItsValidation`.
