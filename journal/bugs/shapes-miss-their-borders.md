# Shapes missed their own borders, and a second area hid the first

**Found by** independent tests of relevance features, and of reports and shapes.

**How it showed.** A query for a point did not find that point. `within` missed plots on the southern and western border. `contains` missed a seller once a second zone's border ran through the asked shape.

**Cause.** The index rounds coordinates down, and the query's were left as written. Lucene's `contains` gives up at any border of any of a document's areas.

**Fix.** [A query of our own](../relating-shapes.md) for shapes. Boxes, polygons and points that are asked of a `geo_point` are rounded as the index is.

**Cost.** See there.

**Test.** `GeoShapesTest.everyRelationIsThatOfTheModel`.
