# One unusable entry dropped a whole lenient synonym rule

**Found by.** An independent comparison with OpenSearch 3.5.

**How it showed.** With `stop` before it, the rule `sofa, couch, settee, seat for two` did nothing. `café, coffee shop` after `asciifolding` with
`preserve_original` was dropped or refused.

**Cause.** The parser failed by the rule, and read rules through steps that keep two forms of a word.

**Fix.** `SynonymRules` leaves out only the entry, and reads rules with folded words alone.

Doing so for every stored index would have lost hits: with `telly, box of light => tv` newly in force, a search for `telly` looks for `tv`, which old
documents lack. Rules that only add words are safe, and apply at once. Rules that replace words apply by the entry only in a filter that this release
has defined or changed, which a hidden key in its definition says.

**Cost.** A stored lenient filter has one more key. In an old index, documents indexed before the upgrade lack the synonyms that were dropped.

**Test.** `IndexSettingsTest`, for a new and an old definition, and two cases of `AnalyzeRequestTest`. All fail without the fix.
