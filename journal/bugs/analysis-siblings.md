# Four more ways for one text or source to fill the heap

**Found by** reading the code around the meter of analysis. None was shown on a running node.

**How it showed.** In unit tests only.

**Cause and fix.**

- Lucene's highlighter keeps every match before Sluice counts them, and n-grams make millions of one text. `CandidateLimit` stops the tokens first.
- Each thread keeps an analyzer's buffers at their largest size, which was 80 MB after one 16 MB value in a `keyword` tokenizer. A long text now has buffers of its own.
- Values that make no field, such as malformed ones that are ignored, were limited by nothing, and subfields and `copy_to` multiply them. They count as steps.
- A source filter that looks into an array takes it apart, and claimed nothing for the elements.

**Cost.** A filter with a dot or a wildcard claims 32 bytes more for each value of a large source.

**Test.** `RunawayAnalysisTest`, `SourceFilterTest`.
