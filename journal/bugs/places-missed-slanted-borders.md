# A place on a slanted border was missed

**Found by** an independent attempt to break the fixes to shapes, as a lead.

**How it showed.** A `geo_point` that lay exactly on a slanted side or line was found only if rounding happened to move it inward.

**Cause.** Only fields of shapes had the tolerance that the manual promises.

**Fix.** `StoppableArea` gives Lucene the same tolerance for a field of points.

**Cost.** A point near the border and outside it is tested twice.

**Test.** `GeoShapesTest.aPlaceOnAnyBorderBelongsToItsShape`.
