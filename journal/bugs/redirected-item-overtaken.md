# An item that followed its alias landed after later items of its id

**Found by** an independent test of the core. Release 0.2.0 does not redirect.

**How it showed.** During an alias swap, one bulk named an id by the alias and then by the alias's next index. A `delete` got 200 and the `create` after it 409, so the
document was gone. No order of the bulk gives those answers.

**Cause.** `BulkOrder` counted only later items that were saved. A 404 or 409 rests on the document too, and a 503 may have changed it. It also knew an
unfinished item only by the name that the client had given.

**Fix.** Any later item that saw the document or may have changed it stops the redirect, with a 503 that says the write was not saved. Unfinished items are known by their index too.

**Cost.** None without a swap.

**Test.** `BulkOrderTest`.
