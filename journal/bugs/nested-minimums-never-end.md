# Twelve levels of "three of these six" kept a core for good

**Found by** an independent test of searches.

**How it showed.** A filter of 61 ranges timed out, and its thread went on.

**Cause.** A small `minimum_should_match` is spelled out, which repeats each member up to ten times. The allowance for repeats counted only terms, and did not multiply them by the repeats around them.

**Fix.** Every kind of clause counts, as often as it would be opened. Past the allowance the clause is left to Lucene.

**Cost.** None that is known.

**Test.** `DeepQueriesTest`.
