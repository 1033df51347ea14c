# `_rank_eval` scored 0 for a search without stored fields

**Found by** an independent test of relevance features, as a lead.

**How it showed.** With `stored_fields: _none_`, every hit was unrated.

**Cause.** That option takes away `_id`, by which hits are rated.

**Fix.** A rated search loses the option.

**Cost.** None.

**Test.** `TemplateSearchTest.hitsAreRatedThoughTheirSearchAsksForNoIds`.
