# `load` lost one of two exported documents with one id, and exited with 0

**Found by** an independent test of the operator's tools.

**How it showed.** Two sellers had one id under their own routing keys. During a rebuild the feed changed one. The other's line was skipped as not newer, and nothing said that the two were different documents.

**Cause.** A line that yielded to a document under another key was not remembered, so the check that two hits have one origin never saw it.

**Fix.** Such a line is remembered too, with the key of the document that it yielded to. The second hit is then rejected by name, as it is without a feed.

**Cost.** None.

**Test.** `LoadIT.twoExportedDocumentsWithOneIdAreNamedThoughTheFirstIsSkipped`.
