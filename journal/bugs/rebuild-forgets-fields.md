# A rebuild guessed the types of fields that its source had mapped

**Found by** an independent test. After a rebuild that changed only the number of shards, `price > 1.2` missed 1.5, and nested and `knn` queries got a 400.

**Cause.** The target took the source's mapping once, at the start, and not at all if a template had any. Other fields took the type of the first copy.

**Fix.** A template now lies over the source's fields. The change of the catalog that gives the source a field gives it to the target too, unless that has its own. Copies name the target's latest mapping. A field that a document adds is passed on only while the two mappings are equal, since the target may have other rules for those.

A 409 at the switch would have been less code. But it comes after hours of copying, and a wrong type can only be mended by starting again.

**Beside it.** A snapshot took a half-built target, which was restored as if whole. A job over both indices wrote the source, and then failed with a 500.

**Test.** `DuringRebuildIT`.
