# A skipped line deleted the only document with its id

**Found by** an independent test of the operator's tools.

**How it showed.** A load with `--version-field` spanned a switch from one shard to three. It deleted documents, put nothing in their place, and exited with 0.

**Cause.** A conflict was taken to mean that the line's shard holds a newer document, so the one under another key was deleted. But a delete marker conflicts too, with or without a switch. Also, the marker that an earlier skipped line was taken to have met counted as a document, which gave a tie to the later line.

**Fix.** For a skipped line, `Moves` deletes only once it has read another document with that id. A supposed marker wins no tie for a line.

**Cost.** One more request for a bulk whose skipped lines have documents under other keys.

**Test.** `LoadIT.aLineThatMeetsADeleteMarkerDeletesNothing` and `aLineThatWasSkippedBeforeASwitchWinsNoTieAfterIt`.
