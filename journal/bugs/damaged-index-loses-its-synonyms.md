# A set of synonyms could be deleted while the definition that named it was damaged

**Found by** an independent test of the operator's tools.

**How it showed.** The deletion got 200. Once the definition was put back, its searches got 404 under green health, and cleanup had deleted the set.

**Cause.** A definition that could not be read passed for one that names no set.

**Fix.** No set is deleted while any definition is damaged. The request gets a 503 that names the object, and a follower keeps its copy.

**Cost.** An unused set stays until the damaged index is mended or deleted.

**Test.** `CatalogRulesTest.noSetIsDeletedWhileAnIndexThatMayNameItIsDamaged`.
