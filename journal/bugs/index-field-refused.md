# A query on `_index` was refused in a text query, an alias's filter and a job

**Found by** an independent test of searches.

**How it showed.** `?q=_index:shop` got a 400, though the manual says that the field can be queried.

**Cause.** Only the queries for single terms knew the field, and only where a search had it as a JSON key.

**Fix.** `_index` is a field like any other to the query compiler (`MappedIndexName`). A search also looks for it in query strings, lists of fields, wrappers and its aliases' filters. A job's primary reads the catalog for the names, so that no deletion goes by an alias that has moved. We compared about 90 requests with OpenSearch 3.5. The answers differ only in that `_index:*b` in a query string matches here.

An independent test of the fix found two gaps. In JSON, the `n` of an escaped newline before `_index` passed for part of the word, so a job or an alias still got a 400. And a `case_insensitive` query chose its aliases by the value as written, so a search found nothing where a deletion took everything. Both are mended.

**Cost.** Each search scans its aliases' filters for the word. One with the field in a text carries all the aliases of its indices, since only a shard parses the text. During an upgrade, a node of 0.4.0 still answers 400.

**Test.** `ShopSoftwareIT.soDoTextQueriesAliasesAndJobs`.
