# A pattern found values by text that their normalizer removes

**Found by** an independent test of [the fix for joined letters](pattern-splits-joined-letters.md), which caused it. No release had it.

**How it showed.** A normalizer kept an address's domain, by replacing `^.*@`. The prefix `gmail` found "gmailfan@yahoo.com", and a deletion by it took that document.

**Cause.** Every `pattern_replace` was taken to join letters, so the value was also indexed with each letter normalized by itself. A rule that sees one letter at a time removes nothing. `truncate`, `elision` and a `mapping` of a word to nothing failed likewise beside a step that does join letters.

| Option | Why, or why not |
|---|---|
| Tell by each match whether it joins letters | `^(.).*$` makes "B" of "Bond", which looks just like `ph` to `f` |
| Run only the joining steps letter by letter | A later rule that removes "fone" would leave "phone" |
| **Make the second term only if every step is known to be harmless** | Chosen. A miss is OpenSearch's answer, and a wrong hit can delete |

**Fix.** A rule joins letters only if it replaces listed letters by letters. One that works on single characters is neutral. Any other gives the normalizer the trait `REMOVES_TEXT`, and then there is no second term.

**Cost.** Under a normalizer with both kinds of step, `p?one` misses "phone" again. That is a known issue.

**Test.** `NormalizedPatternsTest.noPatternFindsTextThatTheNormalizerRemoves`.
