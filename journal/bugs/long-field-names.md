# Long field names ended every node

**Found by** independent tests of the write path and of overload.

**How it showed.** A document of 160 KB, with 900 numbers under three names of 49,000 characters, made a mapping of 130 MB. Three such ended every node,
and again at each start.

**Cause.** Each field keeps its full name, in the schema and in every open segment, and nothing limited that.

**Fix.** A new field's full name has at most 2,048 characters, and a mapping may grow to 8 Mi characters, full names included. Both are checked on the
JSON before it is compiled, for documents, templates and `PUT _mapping` alike. What is stored already is exempt, but a node
does not compile a mapping, or open a segment, whose names take over a sixteenth of its heap. That index fails alone, and can be deleted.

Many indices could still add up, so the definitions of all of them may take a quarter of the heap.

**Cost.** One walk over the mapping for each change to it.

**Test.** `MappingSizeTest`, `ChangeBatchTest.definitionsCannotOutgrowTheHeap`.
