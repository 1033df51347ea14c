# A query of only exclusions matched nothing when two of them were equal

**Found by** an independent test of the clients' queries.

**How it showed.** `must_not` of two fields that no document had yet, of two empty lists, or `-lamp -Lamp`, found nothing. Negated again it matched
everything, so a `_delete_by_query` of "what is not visible" emptied the index.

**Cause.** Whether a `bool` has only exclusions was judged by counting them against all its clauses. Lucene keeps exclusions and filters in a set, so a
duplicate looked like a positive clause.

**Fix.** Both places that asked this look at the clauses themselves. The other counts are of `must` and `should`, which Lucene keeps with their duplicates.

**Cost.** None.

**Test.** Four cases of `QueryCompilerTest.matches`.
