# `more_like_this` found nothing in a field that `copy_to` fills

**Found by** an independent test of searches.

**How it showed.** Similar items on a catch-all field came back empty, with a 200.

**Cause.** `LikenessParser` read only the field's own path in the source.

**Fix.** It reads `Schema.sourcePaths`, as highlights do.

**Cost.** None.

**Test.** `HiddenSourceTest`.
