# An alias swap failed an item because another index had its id

**Found by** an independent test of the fix for [writes after a close](writes-after-a-close.md), which caused it.

**How it showed.** A bulk wrote one id through an alias and to an audit index. At a swap the first item got 503, and a later update of it was applied alone.

**Cause.** The guard against undoing a later item went by the id alone, and let the followers of a failed item through.

**Fix.** `BulkOrder` goes by the index that the write is about to reach, and fails the later items of a document that has an unfinished one.

**Cost.** None without a swap.

**Test.** `BulkOrderTest`.
