# A load with `--keep-existing` kept an id's first line

**Found by** an independent test of the fixes to loads.

**How it showed.** A file had an id twice. `--keep-existing` stored the first line, skipped the later one, and exited with 0. With `--routing-field` it took a load that was run again, and a mapping with `_source.excludes`.

**Cause.** [An earlier fix](load-replaces-version-zero.md) made every line yield to a document of version 0, also to the load's own. A load remembers ids only if they can have routing keys or versions, and knows an earlier run's document only by its source, from which a get leaves out hidden fields.

**Fix.** Only exported hits, and lines with a `--version-field`, yield to version 0. Other lines win that tie, as in 0.4.0.

**Left open** until [a later fix](resumed-load-skips-a-tie.md): a file of hits, or of equal versions, that has an id twice could lose the later line when it was run again into an index with hidden fields.

**Cost.** None.

**Test.** `LoadIT.theLastLineWinsInALoadThatKeepsWhatOthersWrote`.
