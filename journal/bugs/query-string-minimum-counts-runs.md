# Beside an operator, a query string counted several words as one

**Found by** an independent test of the clients, in a comparison of random query strings with OpenSearch 3.5.

**How it showed.** With `minimum_should_match: 100%`, `brass desk lamp -used` found every title with one of the three words, and `_delete_by_query` deleted five of six. With 2 it found none. Without `-used` both were right. Release 0.2.0 did the same.

**Cause.** Lucene's parser analyzes a run of plain words together. Version 10.3 then added each word as a clause, and 10.6 adds the run as one.

**Fix.** `WordRuns` notes those clauses, and spreads them before the minimum is applied. A group in parentheses and a word that analysis splits still count once. Spreading while parsing would have changed queries that have no minimum, and dropped a text's [own words](own-words-wrong-hits.md).

The first fix missed a lone field with a boost, such as `title^3`, which an independent test of it found. Each word now gets that boost.

**Cost.** None without a minimum.

**Test.** Seven rows of `QueryCompilerTest.matches`.
