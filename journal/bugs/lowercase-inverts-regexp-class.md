# Lowercasing turned a regular expression's `\D` into `\d`

**Found by** an independent test of [another fix](truncate-cuts-regexp.md). 0.2.0 does the same.

**How it showed.** On a default text field, the query string `code:/\D+/` found `123` and not `abc`, and `_delete_by_query` deleted it. So did a `regexp` query on a keyword with a normalizer.

**Cause.** The whole pattern was normalized, and a class in the other case is its opposite. `uppercase` did the reverse.

**Fix.** `RegexpNormalizer` puts each class back as it was written. Normalizing the text between the classes piece by piece was rejected, since `trim` would take the space out of `a \d`.

**Cost.** Two more scans of a pattern.

**Test.** `QueryCompilerTest.aChangeOfCaseLeavesARegularExpressionsClasses`.
