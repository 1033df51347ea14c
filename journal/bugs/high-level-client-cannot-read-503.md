# The high-level Java client could not read a bulk's 503

**Found by** an independent test of the clients, with `BulkProcessor` in an outage of the store.

**How it showed.** Its listener was told only "Unable to parse response body".

**Cause.** That client takes every member of a failure's body but `status` for the error, and a bulk's 503 also has `took`, `errors` and `items`.

**Fix.** For that client the items go inside `error`, where it passes over them. It is known by the `User-Agent` of its HTTP library, which is the only thing that tells it apart. We would rather not look at that header. But dropping or moving `items` for everybody would break, in the middle of an outage, each feed that reads them as the manual says.

**Cost.** A program on the low-level Java client has the same header, and finds the items of a 503 in `error.items`.

**Test.** `PresentationTest`.
