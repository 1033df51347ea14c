# One call with 30,000 alias actions held up every new field

**Found by** an independent stress test.

**How it showed.** `_aliases` got a 503 after 30 s, and so did a write that brought a new field to another index.

**Cause.** Each action copied and compared all of its index's aliases and rebuilt the catalog, while the node's other changes waited.

**Fix.** `AliasDraft` copies each index once, compiles its mapping once and finds plain names by look-up. A change to many indices also
builds one catalog, not one for each. Patterns stay a product of two counts, so they have a limit, as has the number of aliases.

**Cost.** New limits: 250,000 aliases, and 50 million comparisons in one call. A catalog that has more still opens, and can shrink.

**Test.** `AliasChangesTest`.
