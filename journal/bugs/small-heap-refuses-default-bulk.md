# A small heap refused a client's default bulk of deletes

**Found by** a check of [an earlier fix](default-bulk-has-too-many-items.md).

**How it showed.** A node with 512 MB of heap gave 150,000 deletes a 413.

**Cause.** Each item claimed 1,200 bytes. Of those, 800 were for its answer, which may be an error, and which exists twice while its blocks are joined.

**Fix.** The answer to over 10,000 items is measured first, and then written into an array of its own size. So further items claim 800 bytes. We did not just claim less: a bulk whose items all fail does need the room.

**Cost.** Such an answer is written twice.

**Test.** `MemoryIT.aBulkOfAQuarterOfAMillionDeletesIsTaken`, on 768 MB.
