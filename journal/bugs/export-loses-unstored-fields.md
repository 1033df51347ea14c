# An export from OpenSearch lost data and exited with 0

**Found by** following the manual's migration with an index that has `_source.excludes`.

**How it showed.** Both commands succeeded and the counts agreed, but a search of the excluded field found nothing. Shop software often keeps little more than the id in `_source`, so such a migration loses nearly everything.

**Cause.** The export took a scroll's hits for the whole index. OpenSearch filters a source before it stores it. [The earlier fix](export-lacks-hidden-fields.md) covered only Sluice, which stores the whole source.

We then tried every other way that we could think of to make a scroll of OpenSearch 3.5 incomplete.

| The index has | Before | Now |
|---|---|---|
| `_source.excludes` or `includes` | Exit 0, fields missing | Stops, and names the rules and the mapped fields |
| A derived source | Exit 0. `1.234` became `1.23`, `["b","a","a"]` became `["a","b"]`, a date lost its zone and microseconds, and an unmapped field was gone | Stops |
| `_source` disabled | Exit 1, with no word of the cause | Stops, and names the fields |
| A default search pipeline | Exit 0. `filter_query` dropped one document of two, and `rename_field` rewrote the other | The scroll turns the pipeline off |
| Been closed, and a pattern matches it | Exit 0 without it, from Sluice too | Stops |
| A source with comments, a byte order mark, UTF-16 or broken UTF-8 | Exit 1 | The same |

**Fix.** `SourceIndices` reads the definitions of all indices behind the name, and the command stops unless it has `--accept-data-loss`. It reads them again once the scroll is open, and checks each hit's index, since an alias can move in between.

| Also considered | Against it |
|---|---|
| Recover the fields that have `store` or doc values | Neither is exact. `["b","a",null,5]` came back as `["b","a","5"]`, and a date in another zone and spelling. They also hold values after a normalizer and `copy_to`, and lose which object of a list a value was in |
| Stop only if a rule matches a mapped field | Under `dynamic: false` a document has fields that no mapping shows |
| Let an excluded target of `copy_to` pass | A document may also have given that field a value of its own |
| A warning | A script would go on to switch the alias |

**What it cannot see.** The security plugin can hide documents and fields from a user, and says so nowhere in an index's definition. We did not run that plugin. An alias's filter still applies, since the user named that alias.

We read the load for the same kind of fault, and found only [one that was known](resumed-load-skips-a-tie.md).

**Cost.** Three more requests. An export that used to pass over a closed index now needs the flag, or a pattern that leaves the index out. A user of OpenSearch needs the right to read the index's definition.

**Test.** `OpenSearchExportTest`, whose server gives the answers that we saw from OpenSearch, and `MigrationIT.anExportOfAPatternNamesAClosedIndex`. Sixteen of its 19 cases fail without the fix.
