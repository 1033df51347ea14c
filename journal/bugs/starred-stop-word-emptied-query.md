# `lamp for*` found nothing

**Found by.** An independent comparison with OpenSearch 3.5.

**How it showed.** With `analyze_wildcard` and `default_operator: and`, a search box that adds `*` found nothing while the last word was a stop word.

**Cause.** A prefix that the analyzer removed became a required clause that matches nothing.

**Fix.** In `query_string` it adds no clause, like a word with no star. `simple_query_string` keeps the clause, as OpenSearch does.

**Cost.** None.

**Test.** Cases of `QueryCompilerTest.matches`, which fail without the fix.
