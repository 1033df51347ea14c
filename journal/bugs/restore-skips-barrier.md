# A write landed by an alias's old meaning after a restore had changed it

**Found by** a review of the fix for [writes after a close](writes-after-a-close.md), and then shown on real processes.

**How it showed.** An index was restored beside its original, with its alias, which then had no write index. A write through that alias was saved 3.9 s after the restore's 200.

**Cause.** Each endpoint said for itself which indices needed a barrier, and a restore said nothing. Nor did it wait for the nodes to have the alias.

**Fix.** `Narrowing` compares the catalog before and after every change that an operator makes. Endpoints only add what a repeated request may have changed the first time. A restore that brings aliases waits for their acknowledgment. Its answer has no field for that, so it is a 503 if the wait runs out.

**Cost.** Such a restore takes one more log interval, and gets that 503 while the index that took the alias's writes has no primary.

**Test.** `ForbiddenWritesIT.aRestoreOfAnAliasWaitsForTheWritesThatWentThroughIt`.
