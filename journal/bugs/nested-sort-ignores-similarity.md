# A nested sort's filter ignored the field's similarity

**Found by** a reading of the code, and then the test of every query in every place.

**How it showed.** With a `min_score` on a field of `boolean` similarity, a sort's filter chose other objects than the same query did elsewhere.

**Cause.** `NestedValues` made a searcher of its own, which scored by BM25.

**Fix.** It takes the schema's similarity.

**Cost.** None.

**Test.** `QueryPlacesTest.aboutANestedObject`.
