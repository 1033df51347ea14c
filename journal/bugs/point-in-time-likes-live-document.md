# A point in time liked a live document

**Found by** an independent test of the fixes to views.

**How it showed.** One `more_like_this` search of a point in time gave other hits after the liked document's alias moved. So it did after an edit of a liked document that lay outside the point in time's filter.

**Cause.** The point in time was asked by a term on `_index`, which goes by the present aliases, and under its filter. It found nothing, so a live search followed.

**Fix.** The home keeps the names of the aliases at the opening (`OpeningAliases`), and the inner search takes the held shards that the name led to then (`HeldPart`). It looks under the filter first, since an id may be in use under several routing keys, and then without it.

**Cost.** One more inner search when the first finds nothing. The call for a point in time's shards has an optional field at the end of its request and its reply. With a home of release 0.4.0, the present aliases count. A document in a shard that is not held is still read live.

**Test.** The cases of `OneViewTest` that name both a point in time and a liked document.
