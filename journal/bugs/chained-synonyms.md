# A second `synonym_graph` filter read its rules without the first

**Found by** an independent test of searches and loads.

**How it showed.** With `couch => sofa` and then `couch, settee`, `settee` did not find sofas. OpenSearch finds them.

**Cause.** `Chain.forSynonymRules` left out every synonym filter. OpenSearch leaves out only `synonym`.

**Fix.** Rules go through an earlier `synonym_graph`, and a filter is compiled once for each such run of steps. An older index [keeps its reading](upgrade-changes-readings.md).

**Cost.** It [lost some entries](chained-synonyms-lost-entry.md), until they were read without the earlier filter.

**Test.** `IndexSettingsTest.onlyANewIndexReadsRulesThroughAnEarlierSynonymGraph`.
