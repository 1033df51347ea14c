# `filter_path` emptied the error of a write or get by id

**Found by** an independent test of the core.

**How it showed.** A write with `filter_path=_id` and a bad value answered 400 `{}`. So did a conflict, and a 503, whose reason says whether the write was saved.

**Cause.** Only errors that were thrown escaped the filter. These endpoints return theirs, to add the index and shard.

**Fix.** Any answer with a status of 400 or more and an `error` is shown as an error, with `error_trace` too.

**Cost.** None.

**Test.** `PresentationTest.anErrorThatAnEndpointReturnsIsNotFilteredButADocumentThatLooksLikeOneIs`.
