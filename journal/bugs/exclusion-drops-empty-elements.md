# An exclusion dropped empty elements that it did not touch

**Found by** an independent test of the API, which compared answers with 0.2.0's.

**How it showed.** With `_source_excludes=*_internal`, the opening hours `[[9,17],[],[9,12]]` came back as `[[9,17],[9,12]]`, so one day's hours became another's.

**Cause.** [A change to match OpenSearch](small-differences.md) dropped every empty element of an array that a pattern looks into. OpenSearch's source does that, but the manual says that a filter leaves what it keeps as it was written. No release had this bug.

**Fix.** Only an element that the filter empties is dropped.

**Cost.** One more difference from OpenSearch.

**Test.** `SourceFilterTest.anExclusionLeavesElementsThatWereWrittenEmpty`.
