# A text missed itself if it was indexed through a graph

**Found by** a comparison in which each text must find itself under random chains of filters. 0.2.0 and OpenSearch have it too.

**How it showed.** `ny tv` missed that text if synonyms of several words were added at indexing, or if `flatten_graph`, `unique` or `shingle` followed them. Random tests of the fix found the same for `and`, and
that a `match` failed if such a filter left the graph with no path to its end.

**Cause.** An index stores one position for a token, and not where its path goes on. Those filters renumber a query's graph in the same way.

**Fix.** The query also looks for all the tokens that the field's own analyzer makes of the text, each in its place. That needs no case for any filter, and changes nothing that is indexed.
It scores as one word, so that the other hits keep their scores. It also helps a phrase with `slop` that repeats a word: Lucene takes two repeated terms for one if a document has them at one position.
The first version was looser, and [gave wrong hits](own-words-wrong-hits.md).

**Not fixed.** [A later design](../two-rules-for-text.md) leaves these to Lucene. A phrase can miss a document that has *another* form, or that has only part of the phrase within a longer entry, as in OpenSearch. The positions then depend on words that the query does not know.
Accepting any term of each position would find phrases that no document has. `cross_fields` gets the extra reading in each field, which does not find a text that is split among them. A text whose own words are lost to a later filter [gets it too](own-words-lost-after-synonyms.md), with some exceptions.

**Cost.** A field whose analyzer has synonyms or `word_delimiter_graph` analyzes each query's text once or twice more, and a text that branches gets one more phrase. Not measured.

**Test.** `RandomSynonymsTest.aTextFindsItself`. The case of a tangled text went when that part was [taken back](../two-rules-for-text.md).
