# A script on a large document got 429 for ever

**Found by** an independent test of scripts, as a lead.

**How it showed.** On an idle node of 512 MB, adding to a list in a document of 14 MB got "send this one again shortly" at every try.

**Cause.** A refusal is final if the work could not fit an idle node. The script asked that about its own memory alone, though its write held the document too.

**Fix.** The two are judged together, so the update gets a 413 that names the limit.

**Cost.** None.

**Test.** `WriteMemoryTest.aScriptThatCouldNeverFitBesideItsDocumentIsRefusedForGood`.
