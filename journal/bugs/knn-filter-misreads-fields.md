# A nested `knn` filter mistook which fields a clause is about

**Found by** an independent review of [the earlier fix](nested-knn-filter-on-wrong-level.md).

**How it showed.** A `rank_feature` of the object found nothing, and under `must_not` excluded nothing. A script got a 400 if a parameter was named like a field of the document.

**Cause.** The fields were read back from Lucene's query, where all single features share one field. In a script, `doc.containsKey` passed for a computed name, and then every quoted text counted, the parameters' names too.

**Fix.** A feature declares its field to the `QueryScope` as it is compiled. The name by which a script reads a parameter is no field. Leaving out every key would have been wrong, since a script can loop over a map of fields.

**Cost.** None. A script that computes its names still has each of its other texts taken for a field, if one has that name.

**Test.** `QueryPlacesTest`, which tries each kind of query in each place that takes one.
