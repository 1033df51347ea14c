# A text missed itself if it was indexed through a graph

**Found by** a comparison in which each text must find itself under random chains of filters. 0.2.0 and OpenSearch have it too.

**How it showed.** `ny tv` missed that text if synonyms of several words were added at indexing, or if `flatten_graph`, `unique` or `shingle` followed them. Random tests of the fix found the same for `and`, and
that a `match` failed if such a filter left the graph with no path to its end.

**Cause.** An index stores one position for a token, and not where its path goes on. Those filters renumber a query's graph in the same way.

**Fix.** The query also looks for what the field's own analyzer makes of the text, one term for each position. That needs no case for any filter, and changes nothing that is indexed.
It scores as one word, so that the other hits keep their scores. With `slop` it also runs exactly if it repeats a word: Lucene takes two repeated terms for one if a document has them at one position.

**What has no fix in a query.** A phrase can still miss a document that has *another* form, or that has only part of the phrase within a longer entry, as in OpenSearch. The positions then depend on words that the query does not know.
Accepting any term of each position would find phrases that no document has. `cross_fields`, and a query that names an `analyzer`, do not get the extra reading.

**Cost.** A field whose analyzer has synonyms or `word_delimiter_graph` analyzes each query's text once or twice more, and a text that branches gets one more phrase, or its words once more with `and`. Not measured.

**Test.** `RandomSynonymsTest.aTextFindsItself`, which fails without the fix.
