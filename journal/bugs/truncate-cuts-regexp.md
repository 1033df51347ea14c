# `truncate` cut regular expressions short

**Found by** an independent test of the API, which compared answers with 0.2.0's.

**How it showed.** With words cut to ten letters, `code:/s.*u[0-9]+test/` ran as `s.*u[0-9]+`. It found `sku1` and not `sku3test`, and `_delete_by_query` deleted what it found.

**Cause.** [An earlier fix](prefix-normalizes-otherwise.md) had `truncate` apply to part of a word. A regular expression takes the same path, syntax and all. No release had this bug.

**Fix.** A regular expression skips that filter.

**Wrong guesses.** Cutting only its runs of plain letters, as for wildcards, would still change `[abcdefgh]`. The first fix covered query strings alone. Its test then showed that a keyword's normalizer cut the pattern too.

**Cost.** None without `truncate`.

**Test.** `QueryCompilerTest.aRegularExpressionIsNotTruncated`.
