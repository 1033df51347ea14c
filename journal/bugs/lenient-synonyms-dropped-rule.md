# One unusable entry dropped a whole lenient synonym rule

**Found by.** An independent comparison with OpenSearch 3.5.

**How it showed.** With `stop` before it, the rule `sofa, couch, settee, seat for two` did nothing. `café, coffee shop` after `asciifolding` with
`preserve_original` was dropped or refused.

**Cause.** The parser failed by the rule, and read rules through steps that keep two forms of a word.

**Fix.** `SynonymRules` leaves out only the entry, and reads rules with folded words alone.

Only a new index reads them so. Letting old ones have the rules that only add words looked safe, and [was not](upgrade-changes-readings.md).

**Cost.** An index of an earlier release still lacks those synonyms.

**Test.** `IndexSettingsTest`, and two cases of `AnalyzeRequestTest`. All fail without the fix.
