# Two fixes changed what an old index's definition meant

**Found by** independent tests of the clients and of upgrades.

**How it showed.** After the upgrade, `tv` no longer found "tv stand" under a lenient synonym rule, and a `YYYY-MM-DD` date was not found by its own
value. Writing the document again changed nothing, since it looked current. An index with the rule `thé, tea` after `asciifolding` and `stop` did not
compile at all.

**Cause.** The fixes for [date patterns](date-pattern-slips.md) and [lenient synonyms](lenient-synonyms-dropped-rule.md) read stored definitions anew.
We had taken rules that only add words for safe, but an entry of several words makes a query require terms that old documents lack.

**Fix.** A new index gets the hidden setting `corrected`. One without it reads both exactly as its release did, also when restored or changed. That replaces
a mark on each filter, which had tried to tell safe rules from unsafe ones. Making rewrites reindex would have left searches wrong until every document was sent again.

**Cost.** An old index gets neither fix, even for a new field or filter.

**Test.** Three cases of `IndexSettingsTest`, which fail without the fix.
