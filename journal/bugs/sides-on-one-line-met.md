# Shapes met because two sides lay on one line

**Found by** an independent attempt to break the fixes to shapes.

**How it showed.** `intersects` found a triangle 6 km from the box, and a deletion by query deleted it. It was never released.

**Cause.** Lucene takes any two collinear segments for crossing. That was rare until [we rounded queries](../relating-shapes.md) to the index's grid. Our model missed it, since its triangles had only level, upright and diagonal sides.

**Fix.** A triangle is moved by about a millimetre, in an odd direction, before Lucene tests it. Corners that this moves off a border are found by the tests for near misses.

**Cost.** Three more tests of a point for a near miss.

**Test.** `GeoShapesTest.sidesOnOneParallelNeedNotMeet` and `trianglesOfAnySlopeMeetAsInWholeNumbers`.
