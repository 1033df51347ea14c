# A load created a deleted index again

**Found by** a review of the fix for loads that meet a switch.

**How it showed.** The old index was deleted just before a load's bulk of deletes arrived, and was then there again, empty.

**Cause.** A delete with a version creates its index, to keep its marker.

**Fix.** These deletes have `require_alias`, which for a delete only forbids that. The load then follows the alias.

**Cost.** None.

**Test.** `LoadIT.aLoadThatMeetsASwitchLeavesOneDocumentForEachId`.
