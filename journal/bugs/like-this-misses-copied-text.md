# `more_like_this` found nothing in a field that `copy_to` fills

**Found by** an independent test of searches.

**How it showed.** Similar items on a catch-all field came back empty, with a 200.

**Cause.** `LikenessParser` read only the field's own path in the source.

**Fix.** It reads `Schema.sourcePaths`, as highlights do. A liked document is fetched whole, and `HiddenFields` keeps those hidden fields that have `store` or a `term_vector`.

**Cost.** A liked document passes through one more thread.

**Test.** `HiddenSourceTest`.
