# A search of all fields left out completions

**Found by** an independent comparison with OpenSearch, where `q=settee` finds a document that has `settee` as an input.

**Cause.** A completion's terms hold a weight and the written text too, so no term query could find one, and patterns skipped the type.

**Fix.** `CompletionQuery` seeks the analyzed form under each grade of weight, so old segments need no change. `match`, `term` and `terms` now take a completion by name too.

**Where it is kinder than OpenSearch.** There, a prefix or fuzzy query over `title*` fails once `title.suggest` is mapped. Such queries worked here, so they still pass over
it. A number has no words under the default analyzer, and must not make `zero_terms_query: all` match everything.

**Cost.** A search of all fields has one more clause for each completion. The field has no norms, so all its matches score alike, where OpenSearch favours a document with few inputs.

**Test.** `RandomFieldsTest`.
