# A later template made a nested field a plain object

**Found by** an independent test of searches.

**How it showed.** With `"type": "object"` in a later layer, "red and size M" found a listing with no such offer.

**Cause.** `MappingLayers` merged the two kinds of object, and the stronger layer's type won.

**Fix.** It gives the 400 that a change of a mapping gets, in both directions, as OpenSearch does.

**Cost.** A stored template with such a conflict creates no index until it is corrected.

**Test.** `MappingLayersTest.noLayerChangesWhetherAnObjectIsNested`.
