# A second `synonym_graph` filter reads its rules without the first

**Not fixed, and no fix has been tried.**

**Found by** an independent test of searches and loads.

**How it showed.** With `couch => sofa` and then `couch, settee`, `settee` does not find sofas. OpenSearch finds them.

**Cause.** `Chain.forSynonymRules` leaves out every synonym filter. A fix must keep [the reading of older indices](upgrade-changes-readings.md).

**Test.** `known-issues/chained-synonyms.py`, which is expected to fail.
