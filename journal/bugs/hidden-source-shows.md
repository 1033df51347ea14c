# Readers could see what `_source.excludes` hides

**Found by** an independent test of searches.

**How it showed.** `"fields": ["*"]` showed a hidden purchase price. So did highlights and `params._source`.

**Cause.** The mapping's filter was applied only to a hit's `_source`.

**Fix.** Those read the filtered source. `hidden_source` needs the `write` role, and so does a `terms` lookup of a hidden field. As in OpenSearch, a field with `store` is still shown by `stored_fields` and highlighted, and doc values and queries still reach a hidden field.

**Cost.** In an index that hides fields, the source is filtered for each script call that reads it. A search script that read a hidden field from `params._source` must use `doc`.

**Test.** `HiddenSourceTest`.
