# A prefix that ignored case found less

**Found by** an independent test of reports.

**How it showed.** On `search_as_you_type`, `prefix` found `oak de`, and found nothing once `case_insensitive` was set.

**Cause.** With that option the query became a wildcard on single words, and passed by the subfield of prefixes.

**Fix.** `Patterns.prefixIgnoringCase` sends a prefix of several words to that subfield.

**Cost.** None.

**Test.** `CatalogTypesTest.eachTypeFindsWhatItsValuesSay`.
