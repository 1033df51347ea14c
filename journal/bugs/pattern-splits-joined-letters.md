# A pattern that split letters which the normalizer joins missed the value

**Found by** the work on [normalized patterns](patterns-normalized-in-pieces.md). It was [twice given up](../last-gaps-in-text.md#a-wildcard-inside-replaced-text), since OpenSearch does the same.

**How it showed.** With `ph` replaced by `f`, `p?one`, `*hone` and the prefix `p` missed "phone".

**Cause.** Only the term "fone" was indexed.

| Option | Why, or why not |
|---|---|
| Match each term that a fitting value could have | `p*` would find "fish" |
| Let such terms name candidates, and read their sources | A prefix would read a twentieth of a shard, and no candidates can be derived from a regular expression's replacements |
| Also index the value as it was written | It loses `lowercase`, and doubles every such field |
| **Also index it as the normalizer makes it of each letter by itself** | Chosen. That is the value's own meaning for `P?one`, and it is stored only if it differs from the term |

**Fix.** `LettersApart` makes that second term, in a hidden field. A wildcard, prefix or regular expression searches both. It applies to a keyword whose normalizer has `icu_transform`, a German or Scandinavian filter, or a rule that replaces letters by letters, and [removes no text](pattern-finds-removed-text.md).

**Cost.** A second term for such values, and a second pattern for each query. Other normalizers pay nothing. Old nodes would not index the term, so only an index from feature level 4 has it, and a rebuild adds it. Patterns, and so deletions by them, find more than in OpenSearch, but only values that fit as they were written. A highlighter does not mark such a hit.

**Test.** `NormalizedPatternsTest.randomPatternsFindEachValueAsItWasWritten`. It showed that cutting only between two letters is not enough, since `p-h` is joined once the dash is dropped.
