# One document on an n-gram field ended its primary

**Found by** independent tests of the write path and of overload.

**How it showed.** A text of 3 MB with few repeats, in a field with n-grams, ran its primary's node out of memory. The router then sent it to each
successor.

**Cause.** A write claimed 60 bytes for each space in its source, whatever the mapping made of it. Lucene cannot flush within a document.

**Fix.** The parser runs under a `Meter`, which counts each field that it makes, and analyzes a text once before Lucene does. Lucene's buffer grows with
*distinct* terms, so those are counted from a sample by hash. Counting all tokens would have refused ordinary long texts, and counting each
document by itself would have refused ordinary bulks, so a batch shares its sample. The claim grows with the count, and a document that could never fit
gets a 413 before it adds a field. A heavy batch is indexed on one thread, and keeps its claim until the node's buffers are within their limit.

Short texts of analyzers that cannot multiply are not measured, up to an amount for each batch that fits the heap even if no word repeats.

**Cost.** Texts are analyzed twice if their analyzer has n-grams, shingles, synonyms or the like, or if they have over 65,536 characters.

**Test.** `WriteMemoryTest`.
