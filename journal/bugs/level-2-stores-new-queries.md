# At feature level 2, a new node stored queries that release 0.5.0 cannot read

**Found by** an independent test of the operator's tools.

**How it showed.** An alias with a `terms_set` filter was acknowledged during an upgrade. Its searches got 400 on every old node. In a template, it failed every first write there.

**Cause.** Fields and analyzers are refused where they are compiled, by the index's edition. A filter is compiled by the code of a search, which rightly asks for no level, and a dynamic template only when a document meets it.

**Fix.** `LevelRule` looks at each new filter and dynamic template, in an index or a template. A job's query gets the same test. The 400 names the level.

**Cost.** It goes by a list of the types that level 3 added. A new option of an older query is not seen, and nor is a completion field that only `query_string` or `multi_match` names.

**Test.** `CatalogRulesTest.aFilterThatAnOlderNodeCannotCompileNeedsTheLevel` and `soDoesADynamicTemplateWithANewerType`.
