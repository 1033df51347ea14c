# Documents of 0.1.0 sorted as infinitely far by a subfield or a `copy_to` target

**Found by.** An independent test of the operator's tools.

**How it showed.** After the upgrade, a sort by distance put Paris and Berlin at `Infinity`, while a `geo_distance` query on the same field found
them.

**Cause.** Release 0.1.0 wrote no doc values for places, so the sort read them from the source, but only under the field's own name.

**Fix.** `OldPlaces` reads them from the segment's points, which are what was indexed. Following the mapping's `copy_to` was the obvious fix, and is
wrong once that has changed. The source is still used where it proves the answer: no document of the segment has two places, and this one has a place
under the field's own name.

**Cost.** Otherwise a search reads all of an old segment's points for each 524,288 of its documents, and holds 2 MiB and 12 bytes for each place of
those. That is slower than before for a search with few matches. It was not timed.

**Test.** `DistanceSortTest`, three of whose five cases fail without the fix.
