# A small bulk of new prices ended three nodes

**Found by** an independent test of [another fix](refused-items-hold-catalog.md), which gave it a second trigger. 0.2.0 has the first.

**How it showed.** A shard had 900 documents of 500 KB, on heaps of 384 MB. A bulk of 55 KB changed every price and added a field, and either wrote one id twice or had an item that its template refused. The primary ran out of memory, and then each successor.

**Cause.** Such a batch is rehearsed. A new price is written without reading its document, so nothing counts that document. But the rehearsal read and kept each one, in case a later write needed it.

**Fix.** The rehearsal keeps the amendment, and reads the document only for as long as something needs it.

**Wrong guess.** The test first bounded the memory of the whole write. Under the new mapping each document is read once more, but that is counted, and stops at 32 MiB.

**Cost.** Under `false_allow_templates`, a rehearsal reads each amended document twice.

**Test.** `BatchAgainstSinglesTest.aRehearsalReadsOnlyTheRepricedDocumentsThatALaterWriteNeeds`.
