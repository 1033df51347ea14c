# Languages that need a dictionary

Catalogs in Chinese, Japanese, Korean, Polish and Ukrainian, and German compounds, got a 400 for the analyzers that they use in OpenSearch. Lucene has a module for each, so the only decisions are who may name them, and what bounds them.

## Who may name them

Release 0.5.0 cannot compile such a definition, so it must never be stored below feature level 3.

| Option | Why, or why not |
|---|---|
| Ask the cluster's level whenever a step is built | A node that compiles a stored definition may not know the level yet, and would refuse a sound index |
| Ask it only for new definitions | A mapping, a dynamic template and a query can each name a built-in analyzer later, and each would need the check |
| **Go by the index's `Edition`** | Chosen. Only an index that was created at level 3 has the newest. The price is that an older index must be rebuilt to get such a field |

## Bounds

The decompounder lists all the parts of a token before a meter sees the first. So it leaves a token of over 255 characters whole, and a part has at most 64. `path_hierarchy` is metered like n-grams. The Chinese dictionary is loaded once and is not in the ledger.

## What is missing

Our registry had no 10.6.0 of `lucene-analysis-kuromoji`, `-nori`, `-stempel` and `-morfologik`. The registry's later list of what it serves has none of the four either. We did not mix in modules of an older Lucene, which supports no such mix. [A patch](patches/more-languages.patch) has their steps, tests and manual. **It was never compiled or run.**
