# A normalizer took each piece of a pattern for a whole value

**Found by** an independent test: with `trim`, `bed ?ide` found "Bedside" and missed "Bed Side". OpenSearch has the same fault.

**Cause.** Each run of text between wildcards was normalized alone, so whatever acts on a value's ends acted on the run's. A generated test
and a search for such filters found more of the kind:

- The prefix `bed ` lost its space. With leading zeros stripped, `1?00` became `1?`. `truncate` cut each run and not the value.
- `asciifolding` turned a full-width star into a wildcard.
- A regular expression went through the normalizer whole, so a filter that strips dashes made `[az]` of `[a-z]`.
- A query string normalized a keyword's pattern twice, and the empty pattern missed the empty term.

**Fix.** `PatternText` puts a guard character on each side where the value goes on, normalizes, and takes the guards off. It tries a
private-use character, then a letter and a digit, since a filter may strip the first. Results are escaped, and no filter sees an operator.

**Wrong guesses.** Leaving out `trim` alone would have fixed only the report. Guards alone broke `*l'avion*` under `elision`: the star may
stand for nothing, and then the article is stripped. So the text beside an outer star is also tried as the value's end, unless that only drops spaces.
That exception was too wide at first. With punctuation turned into spaces and then trimmed, the prefix `Acme Inc.` missed "Acme Inc.", which the release found. An independent
comparison with the release showed it. Now only a space that the pattern spells out is required. A regular expression whose only operators are `.` and `.*` is tried in the same ways,
as a union. Joining variants of any expression's text could have made a malformed one valid.

**Left open then.** Other regular expressions' `.*` was not tried as nothing. And no one guard is right for a filter that depends on the character beside a run:
ICU's title case makes `New Y?Rk` of `new y?rk`, since the guard is no letter. Both are [mended](../last-gaps-in-text.md#patterns). A star inside a pattern is still not tried as nothing.

**Cost.** A prefix is normalized twice and a wildcard up to four times. `?` still stands for one character of the term, so `stra?e` misses a `straße` that was folded to `strasse`.

**Test.** `NormalizedPatternsTest`, nine of whose twelve cases failed before.
